package io.ringstream.ring.head;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.ringstream.controller.protocol.ControllerMessages.WatermarkResponse;
import io.ringstream.forest.ForestTotals;
import io.ringstream.home.Attempt;
import io.ringstream.home.WindowFeeder;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.metadata.ShardPositions;
import io.ringstream.ring.head.Round.Range;
import io.ringstream.ring.protocol.TakeoverMessages.Rounds;
import io.ringstream.shard.protocol.ShardMessages.Feed;
import io.ringstream.shard.protocol.ShardMessages.WindowResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides how a ring is fed during one ring epoch. It has no clock and sends nothing: {@link
 * RoundRunner} does what it returns.
 *
 * <p>A <i>round</i> is one range of each shard, cut into windows that all run at once. The next
 * round begins only when every name of this one is bound, so between rounds the homes and the
 * bundles describe exactly the links before some positions. Only there does an era end or a
 * question enter the ring. The ring gets nothing of a round that has not ended, and nothing is
 * counted before then. So a round can be abandoned and {@linkplain #repeat repeated}.
 */
final class RoundPlanner {
  /** A large round passes the ring in parts, so that its stages work at the same time. */
  static final long FULL_LOAD_BYTES = 256 * 1024;

  /** In place of a number of retired stages: nothing needs any stage. */
  private static final int IDLE = Integer.MAX_VALUE;

  private final RingEpochId ringEpoch;
  private final ReadPolicy policy;
  private final EraFill eraFill;
  private final RoundPace pace;
  private final CatchUpPace catchUp;

  /** A shard with more windows than this in a round is far busier than a node's share. */
  private final int maxWindowsOfLeader;

  /** On the grid, the letters of all of a feeder's windows share their messages. */
  private final long maxShardLinks;

  private State state = new AtRest();
  private Wait wait = Wait.NONE;
  private EarlyCheckpoint earlyCheckpoint;
  private boolean endsEraEarly;

  /** The point at the end of the last round. */
  private RingCheckpoint reached;

  /** The last point whose bundles have all been taken. */
  private RingCheckpoint taken;

  /** The latest attempt that has begun, and the latest that has ended. */
  private long begun;

  private long kept;
  private boolean homesKnowAttempts;

  /** The homes may still have names from an earlier head, which the ring never got. */
  private boolean homesMustUndo;

  private int era;
  private int lastRequestedStage;
  private final Deque<byte[]> bundles = new ArrayDeque<>();
  private int heldRetired = IDLE;
  private long heldBytes;

  /** Says who takes part in an attempt. It returns null below feature level 3. */
  interface Attempts {
    @Nullable Attempt plan(long number, long kept);
  }

  private sealed interface State {}

  /** It has reached its target, or never had one. */
  private record AtRest() implements State {}

  private record BetweenRounds(WatermarkResponse target) implements State {}

  private record Feeding(WatermarkResponse target, Round round) implements State {}

  /** See {@link ReadPolicy#checkpointsWhenCaughtUp}. */
  private enum EarlyCheckpoint {
    AFTER_CATCHING_UP,
    DUE,
    NONE
  }

  /** What kept the last round that was due from beginning. */
  enum Wait {
    NONE,
    /** For an era to end or to retire. */
    ERA,
    /** For the ring to take the bundles that are ready. */
    RING
  }

  /**
   * Bundles, and the point that the ring will have reached once it has applied them.
   *
   * @param sealsBefore if an era ends at that point, the number of the next; otherwise 0
   */
  record Load(List<byte[]> bundles, long bytes, RingCheckpoint point, int sealsBefore) {}

  RoundPlanner(
      RingEpochId ringEpoch, RingCheckpoint base, HomeAssignment homes, ReadPolicy policy) {
    this.ringEpoch = ringEpoch;
    this.policy = policy;
    this.homesKnowAttempts = homes.lineup() != null;
    this.eraFill = new EraFill(homes);
    this.pace = new RoundPace(homes, policy);
    this.maxShardLinks =
        homes.usesGrid() ? HomeAssignment.MAX_ROUND_LINKS_PER_SHARD : Long.MAX_VALUE;
    this.catchUp = new CatchUpPace(homes.nodeCount());
    this.maxWindowsOfLeader =
        2 * Math.ceilDiv(homes.roundLinks(), homes.nodeCount() * Feed.MAX_LINKS);
    this.earlyCheckpoint =
        policy.checkpointsWhenCaughtUp() ? EarlyCheckpoint.AFTER_CATCHING_UP : EarlyCheckpoint.NONE;
    this.reached =
        point(RingCheckpoint.BETWEEN_WATERMARKS, base.positions(), base.links(), base.counts());
    this.taken = reached;
    this.era = base.firstStage();
    this.lastRequestedStage = era;
  }

  /**
   * Goes on after an earlier head. The first round has no windows, and only makes all homes undo
   * what the ring lacks. The era ends once the ring has caught up, since this head has no log of
   * it.
   *
   * @param firstNumber above all attempts of earlier heads
   */
  void resume(Rounds earlier, long firstNumber) {
    kept = earlier.kept();
    begun = firstNumber;
    homesKnowAttempts = true;
    homesMustUndo = true;
    era = earlier.era();
    lastRequestedStage = era;
    eraFill.resume(era, earlier.fill());
    pace.resume(earlier.bytesPerLink());
    earlyCheckpoint = EarlyCheckpoint.AFTER_CATCHING_UP;
  }

  /** What a later head needs, once all bundles have been taken. */
  Rounds rounds() {
    checkState(bundles.isEmpty(), "the ring lacks part of a round");
    return new Rounds(kept, era, eraFill.counts(), pace.bytesPerLink());
  }

  RoundPace pace() {
    return pace;
  }

  /** Takes each new watermark, whether or not it becomes a target. */
  void note(WatermarkResponse newest) {
    catchUp.noteSaved(LongStream.of(newest.positions()).sum());
  }

  /** The latest attempt, as a lookup names it. Null if its letters did not. */
  @Nullable Attempt attempt(Attempts attempts) {
    return homesKnowAttempts ? attempts.plan(begun, kept) : null;
  }

  Optional<Round> roundUnderWay() {
    return state instanceof Feeding feeding ? Optional.of(feeding.round()) : Optional.empty();
  }

  int era() {
    return era;
  }

  boolean isEraEmpty() {
    return eraFill.isEmpty();
  }

  Wait waitsFor() {
    return wait;
  }

  boolean isAtRest() {
    return state instanceof AtRest;
  }

  /** The watermark that the links so far reach exactly, unless they end between two watermarks. */
  long watermark() {
    return isAtRest() ? reached.watermark() : RingCheckpoint.BETWEEN_WATERMARKS;
  }

  /** The round under way, if it reaches the target and its homes will know when it has ended. */
  Optional<Round> awaitableRound() {
    return roundUnderWay().filter(it -> it.followsPlan() && it.reachesWatermark());
  }

  /** The first stage that a round under way needs in the ring, or else {@code retired}. */
  int oldestRetired(int retired) {
    return state instanceof Feeding feeding ? feeding.round().retired() : retired;
  }

  /** The first stage that the bundles which are ready need in the ring, if there are any. */
  int heldRetired() {
    return heldRetired;
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Sets the next target. It may skip watermarks, since the ring need not stop at each. */
  void aimAt(WatermarkResponse target) {
    checkState(isAtRest(), "the last target has not been reached");
    checkState(
        ShardPositions.hasReached(target.positions(), reached.positions()),
        "watermark %s lies before links that the ring has taken in",
        target.watermark());
    arriveAt(
        target,
        ShardPositions.widened(reached.positions(), target.positions().length),
        reached.links(),
        reached.counts());
  }

  /**
   * Begins a round, if one is due and there is room for it.
   *
   * @param freeBytes how many more the ring can take
   * @param retired how many stages the directory has
   */
  Optional<Round> nextRound(
      long nowMillis, long freeBytes, boolean answersQuestions, int retired, Attempts attempts) {
    eraFill.retireBefore(retired);
    if (!(state instanceof BetweenRounds(WatermarkResponse target))) {
      return Optional.empty();
    }
    checkState(retired <= era, "era %s was retired before it ended", era);
    wait = eraFill.room() == 0 ? Wait.ERA : heldBytes >= freeBytes ? Wait.RING : Wait.NONE;
    if (!homesMustUndo && (wait != Wait.NONE || nowMillis < pace.nextStartMillis())) {
      return Optional.empty();
    }
    Attempt attempt = attempts.plan(++begun, kept);
    homesKnowAttempts = attempt != null;
    var shared = new WindowFeeder.Context(ringEpoch, era, target.watermark(), retired, attempt);
    long maxLinks = policy.givesWay() && !answersQuestions ? catchUp.beginRound() : Long.MAX_VALUE;
    List<Range> ranges =
        homesMustUndo ? List.of() : rangesTowards(target.limitFrom(reached.positions()), maxLinks);
    var round =
        new Round(begun, shared, reached, target, ranges, policy, answersQuestions, nowMillis);
    state = new Feeding(target, round);
    return Optional.of(round);
  }

  /**
   * Abandons the attempt under way, and begins the next. No era ends and no question enters the
   * ring in between, since the homes may still have names of the abandoned one. A large round is
   * halved, or one that failed for its size would fail for ever.
   */
  Round repeat(long nowMillis, Attempts attempts) {
    Feeding abandoned = feeding();
    checkState(homesKnowAttempts, "the homes could not undo that round");
    List<Range> ranges = abandoned.round().ranges();
    if (pace.isLarge(abandoned.round())) {
      pace.largeRoundAbandoned(abandoned.round());
      ranges = rangesTowards(abandoned.target().limitFrom(reached.positions()), Long.MAX_VALUE);
    }
    Attempt next = requireNonNull(attempts.plan(++begun, kept));
    Round round = abandoned.round().repeatedAs(next, ranges, nowMillis);
    state = new Feeding(abandoned.target(), round);
    return round;
  }

  /** Notes that every home has entered the repeat under way. */
  void homesEntered(long nowMillis) {
    feeding().round().homesEntered();
    endIfComplete(nowMillis);
  }

  /** Returns the rest of the range, if the window stopped short. That must be fed too. */
  Optional<Range> windowEnded(Range range, WindowResponse reply, long nowMillis) {
    Optional<Range> rest = feeding().round().add(range, reply);
    endIfComplete(nowMillis);
    return rest;
  }

  private Feeding feeding() {
    checkState(state instanceof Feeding, "a reply came back between rounds");
    return (Feeding) state;
  }

  private void endIfComplete(long nowMillis) {
    Round round = feeding().round();
    if (round.isComplete()) {
      kept = round.number();
      round
          .fed()
          .forEach(it -> eraFill.add(policy.replayLinks(it.positions(), it.links()), it.outcome()));
      bundles.addAll(round.bundles());
      heldRetired = bundles.isEmpty() ? IDLE : Math.min(heldRetired, round.retired());
      heldBytes += round.bundleBytes();
      if (!homesMustUndo) {
        pace.roundEnded(round, nowMillis);
        eraFill.addRound(nowMillis - round.beganMillis());
      }
      homesMustUndo = false;
      arriveAt(feeding().target(), round.ends(), round.links(), round.counts());
    }
  }

  /** Ends the present era without waiting for it to fill. */
  void endEraEarly() {
    endsEraEarly |= !eraFill.isEmpty() || state instanceof Feeding;
  }

  /** The stage that the next era needs, once for each era. Ask whenever a round or target ends. */
  OptionalInt takeStageRequest() {
    return eraIsDue() && lastRequestedStage == era
        ? OptionalInt.of(++lastRequestedStage)
        : OptionalInt.empty();
  }

  /**
   * Whether the next load ends an era. It must then be taken before the next round.
   *
   * @param endStage the first stage that the ring lacks
   */
  boolean endsEra(int endStage) {
    return !(state instanceof Feeding) && !homesMustUndo && eraIsDue() && era + 1 < endStage;
  }

  /**
   * Takes all bundles, or one full load if that leaves another. Only the last reaches a new point.
   */
  Load take(int endStage) {
    var some = new ArrayList<byte[]>();
    long bytes = 0;
    while (!bundles.isEmpty() && Math.min(bytes, heldBytes - bytes) < FULL_LOAD_BYTES) {
      some.add(bundles.remove());
      bytes += some.getLast().length;
    }
    heldBytes -= bytes;
    if (!bundles.isEmpty()) {
      return new Load(some, bytes, taken, 0);
    }
    taken = reached;
    heldRetired = IDLE;
    var load = new Load(some, bytes, reached, endsEra(endStage) ? era + 1 : 0);
    if (load.sealsBefore() > 0) {
      eraFill.end(era++);
      lastRequestedStage = era;
      endsEraEarly = false;
      if (earlyCheckpoint == EarlyCheckpoint.DUE) {
        earlyCheckpoint = EarlyCheckpoint.NONE;
      }
    }
    return load;
  }

  /** Cuts a long way into equal rounds, in which every shard gets the same fraction of its way. */
  private List<Range> rangesTowards(long[] goal, long maxLinks) {
    long room = Math.min(maxLinks, Math.min(pace.maxLinks(), eraFill.room()));
    long roundsLeft = Math.ceilDiv(LongStream.of(goal).sum() - reached.fed(), room);
    for (int shard = 0; shard < goal.length; shard++) {
      roundsLeft =
          Math.max(
              roundsLeft, Math.ceilDiv(goal[shard] - reached.positions()[shard], maxShardLinks));
    }
    var ranges = new ArrayList<Range>();
    for (int shard = 0; shard < goal.length; shard++) {
      long from = reached.positions()[shard];
      long share = Math.min(room, Math.ceilDiv(goal[shard] - from, roundsLeft));
      room -= share;
      int parts = (int) Math.ceilDiv(share, Feed.MAX_LINKS);
      for (int part = 0; part < parts; part++) {
        ranges.add(
            new Range(
                shard,
                from + share * part / parts,
                from + share * (part + 1) / parts,
                parts > maxWindowsOfLeader ? part : 0,
                policy.isSelective() && part == parts - 1));
      }
    }
    return ranges;
  }

  private boolean eraIsDue() {
    return eraFill.isFull()
        || ((endsEraEarly || earlyCheckpoint == EarlyCheckpoint.DUE) && !eraFill.isEmpty());
  }

  private void arriveAt(
      WatermarkResponse target, long[] positions, long links, JobMatchCounts counts) {
    boolean isThere = !homesMustUndo && Arrays.equals(positions, target.positions());
    state = isThere ? new AtRest() : new BetweenRounds(target);
    reached =
        point(
            isThere ? target.watermark() : RingCheckpoint.BETWEEN_WATERMARKS,
            positions,
            links,
            counts);
    if (isThere && earlyCheckpoint == EarlyCheckpoint.AFTER_CATCHING_UP) {
      earlyCheckpoint = EarlyCheckpoint.DUE;
    }
  }

  private static RingCheckpoint point(
      long watermark, long[] positions, long links, JobMatchCounts counts) {
    return new RingCheckpoint(watermark, positions, links, counts, ForestTotals.EMPTY, List.of());
  }
}
