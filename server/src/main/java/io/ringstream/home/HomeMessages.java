package io.ringstream.home;

import static java.util.Objects.requireNonNull;

import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests that a home serves. {@code ClaimCodec} has the layouts of their bytes. */
public final class HomeMessages {
  private static final int BULK_BYTES = 32 * 1024;

  private HomeMessages() {}

  /** Asks for the records of a window's names, and reserves those that are new for that window. */
  public record ClaimNames(
      RingEpochId ringEpoch,
      int era,
      long watermark,
      byte[] claims,
      @Since(FeatureLevels.THIRD) @Nullable Attempt attempt)
      implements RpcRequest<NameStates> {
    @Override
    public boolean resumable() {
      return true;
    }

    @Override
    public boolean bulk() {
      return claims.length > BULK_BYTES;
    }
  }

  /**
   * Gives reserved names their records.
   *
   * @param awaited entries that other windows have reserved. The reply waits until they are bound,
   *     and has their states.
   * @param sets labels to look up on the way, two longs each
   * @param retired the stages through which to look
   * @param growths see {@code GrowthOffers}
   * @param standbyBinds records of the partitions for which the node stands by; see {@code
   *     StandbyBinds}
   */
  public record BindNames(
      RingEpochId ringEpoch,
      int era,
      byte[] binds,
      int[] awaited,
      long[] sets,
      int retired,
      @Since(FeatureLevels.THIRD) byte @Nullable [] growths,
      @Since(FeatureLevels.THIRD) byte @Nullable [] standbyBinds,
      @Since(FeatureLevels.THIRD) @Nullable Attempt attempt)
      implements RpcRequest<NameStates> {
    @Override
    public boolean resumable() {
      return true;
    }

    @Override
    public boolean bulk() {
      return binds.length + (standbyBinds == null ? 0 : standbyBinds.length) > BULK_BYTES;
    }
  }

  /**
   * The reply to a claim or a bind.
   *
   * @param sets the encoded {@link io.ringstream.forest.LabelLookupResults}, or null if the home
   *     was asked for none or lacks a stage
   */
  public record NameStates(
      byte[] states,
      byte @Nullable [] sets,
      @Since(FeatureLevels.THIRD) @Nullable TakenGrowths growths) {
    static final NameStates NONE = new NameStates(new byte[0], null);

    NameStates(byte[] states, byte @Nullable [] sets) {
      this(states, sets, null);
    }
  }

  /**
   * Which of a window's growths the home has taken into its sums.
   *
   * @param offers the bytes of a bit set
   * @param bundle the sums of all windows, for this one to pass on to the head; or else empty
   * @param blocks the most that the bundle adds to the builder
   */
  public record TakenGrowths(byte[] offers, byte[] bundle, int blocks) {}

  /** At most one request, for the home on that node. */
  public record Letter(int home, @Nullable ClaimNames claim, @Nullable BindNames bind) {
    boolean hasNothing() {
      return claim == null && bind == null;
    }

    byte @Nullable [] growths() {
      return bind == null ? null : bind.growths();
    }

    RpcRequest<NameStates> request() {
      return claim != null ? claim : requireNonNull(bind);
    }
  }

  /** The claims of a round are its step 0. Binds and lookups of sets follow. */
  public record RoundStep(
      RingEpochId ringEpoch,
      long round,
      int number,
      boolean isCommon,
      @Since(FeatureLevels.THIRD) @Nullable Attempt attempt) {}

  /**
   * Asks a relay to pass letters on to the homes of its column, together with those of the other
   * senders of its row.
   */
  public record RelayLetters(RoundStep step, int senders, List<Letter> letters)
      implements RpcRequest<LetterReplies> {
    @Override
    public boolean resumable() {
      return true;
    }

    @Override
    public boolean bulk() {
      return true;
    }
  }

  /** The letters of several windows for one home. */
  public record DeliverLetters(List<Letter> letters) implements RpcRequest<LetterReplies> {
    @Override
    public boolean resumable() {
      return true;
    }

    @Override
    public boolean bulk() {
      return true;
    }
  }

  /** The places where letters are gathered, in the order of their way. */
  public enum Stop {
    FEEDER(4),
    /** A relay of the grid, or a sending hub. */
    RELAY(3),
    RECEIVING_HUB(2),
    HOME(1);

    /** At most, with the one that leads there. */
    final int hopsLeft;

    Stop(int hopsLeft) {
      this.hopsLeft = hopsLeft;
    }
  }

  /**
   * The way of some letters from one stop to the next.
   *
   * @param awaited the sender for which the last stop itself waited
   * @param count how many windows they are from; without a plan, how many nodes
   * @param expected the sum of the counts that the stop awaits
   */
  public record Leg(
      RoundStep step,
      @Nullable RoundPlan plan,
      int from,
      Straggler awaited,
      Stop to,
      int count,
      int expected) {
    /** Whether these are the first binds of a round in which the homes sum growths. */
    boolean bringsGrowths() {
      return plan != null && plan.sumsGrowths() && step.number() == 1;
    }
  }

  /**
   * Brings letters to any stop, from feature level 3 on. {@code LetterCodec} packs them, and their
   * replies.
   */
  public record CarryLetters(Leg leg, byte[] letters) implements RpcRequest<CarriedReplies> {
    @Override
    public boolean resumable() {
      return true;
    }

    @Override
    public boolean bulk() {
      return true;
    }
  }

  public record CarriedReplies(byte[] replies) {}

  /**
   * A reply for each letter, unless one failed.
   *
   * @param lastNode the node that failed, or else the one that answered last, or {@code NOBODY}
   * @param lateMillis how long after all others that one answered
   * @param lastSender the node for whose letters a stop on the way waited longest
   */
  public record LetterReplies(
      boolean failed,
      List<NameStates> states,
      int lastNode,
      long lateMillis,
      @Since(FeatureLevels.THIRD) @Nullable Straggler lastSender) {
    static LetterReplies of(List<NameStates> states) {
      return new LetterReplies(false, states, RpcException.NOBODY, 0, null);
    }

    static LetterReplies failedAt(int node) {
      return new LetterReplies(true, List.of(), node, 0, null);
    }

    Straggler sender() {
      return lastSender == null ? Straggler.NONE : lastSender;
    }

    LetterReplies afterSender(Straggler other) {
      return failed || other.equals(Straggler.NONE)
          ? this
          : new LetterReplies(false, states, lastNode, lateMillis, sender().orLater(other));
    }

    LetterReplies between(int from, int to) {
      return failed
          ? this
          : new LetterReplies(
              false, List.copyOf(states.subList(from, to)), lastNode, lateMillis, lastSender);
    }
  }

  /**
   * Asks for the records of the names that a link up to {@code watermark} has. The reply is
   * complete only if the head had fed that watermark when it was asked for, or if it is held for a
   * round that reaches the watermark with only its planned windows.
   *
   * @param fromEra names of earlier eras may be left out
   * @param heldFor if a name is missing, the reply waits until this round has ended; 0 for none
   * @param attempt the latest, if the head asks. A name that is found may be of that or a later
   *     one.
   */
  public record LookUpAtHome(
      RingEpochId ringEpoch,
      long[] fingerprints,
      int fromEra,
      long watermark,
      @Since(FeatureLevels.THIRD) long heldFor,
      @Since(FeatureLevels.THIRD) @Nullable Attempt attempt)
      implements RpcRequest<NameRecords> {
    @Override
    public boolean bulk() {
      return fingerprints.length * Long.BYTES > BULK_BYTES;
    }
  }

  /** Has a home drop what an abandoned attempt left there, and refuse its letters from now on. */
  public record EnterAttempt(RingEpochId ringEpoch, Attempt attempt) implements RpcRequest<Done> {
    @Override
    public boolean resumable() {
      return true;
    }
  }

  /**
   * Has a node that is outside the head's lineup of that version start an empty home, in place of
   * any that it has.
   *
   * @param era the first of which no round has ended. The home takes part in no earlier one.
   */
  public record OpenHome(RingEpochId ringEpoch, long incarnation, long lineup, int era)
      implements RpcRequest<Done> {}

  /** Any node replies, once the loop that serves its letters has got to it. */
  public record CallRoll() implements RpcRequest<Done> {}

  /** The encoded {@link io.ringstream.forest.NameLookupResults}. */
  public record NameRecords(byte[] records) {}
}
