package io.ringstream.ring.protocol;

import io.ringstream.forest.StageStats;
import io.ringstream.metadata.HomeLineup;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What lets another node take over a stage or the head, from feature level 3 on. */
public final class TakeoverMessages {
  private TakeoverMessages() {}

  /**
   * What one ring message did to the builder. A stage's blocks, journal and snapshot points follow
   * from the sequence of these alone.
   *
   * @param bundles as the sealed stages relabelled them
   * @param isPart the rest of its round follows, and the builder applies all of it or none
   * @param marks the builder took a snapshot point after it
   */
  public record StageInput(
      long sequence, List<byte[]> bundles, boolean isPart, boolean seals, boolean marks) {}

  /**
   * All that a new head needs, if the message that carries this is the last that the builder has
   * applied.
   *
   * @param point it has the totals of the stages that the message skipped, and no statistics
   * @param watermark the newest that the head had heard of
   * @param head the node that sent it
   * @param lineup null if the builder has had it already, or the homes never change
   */
  public record ResumePoint(
      RingCheckpoint point, long watermark, int head, Rounds rounds, @Nullable HomeLineup lineup) {
    /** The same, with the lineup of the point before it if it has none. */
    public ResumePoint after(@Nullable ResumePoint earlier) {
      return lineup != null || earlier == null
          ? this
          : new ResumePoint(point, watermark, head, rounds, earlier.lineup);
    }
  }

  /**
   * The state of the rounds, when the ring has the bundles of all that have ended.
   *
   * @param kept the last attempt that ended
   * @param bytesPerLink what the next round's bundles are expected to take
   */
  public record Rounds(long kept, int era, EraCounts fill, long bytesPerLink) {}

  /**
   * What the present era has taken.
   *
   * @param endedNames the names of the eras just before it that had yet to retire, the oldest first
   */
  public record EraCounts(
      long links,
      long names,
      long blocks,
      long bundleBytes,
      long roundMillis,
      List<Long> endedNames) {}

  /**
   * Gives a stage's new host the next of its encoded {@link StageInput}s.
   *
   * @param isLast the stage then has all that any answer has seen
   */
  public record RefeedStage(
      RingEpochId ringEpoch,
      long metadataVersion,
      long term,
      int nextStage,
      List<byte[]> inputs,
      boolean isLast,
      @Nullable ResumePoint resume)
      implements RpcRequest<Done>, ToStage {
    @Override
    public boolean resumable() {
      return true;
    }

    @Override
    public boolean bulk() {
      return true;
    }
  }

  /** A new head asks a stage, which replies once it refuses the messages of earlier terms. */
  public record DescribeStage(RingEpochId ringEpoch, long metadataVersion, long term, int nextStage)
      implements RpcRequest<StageDescription>, ToStage {}

  /**
   * How far a stage has got.
   *
   * @param stats null if the stage is damaged, or has yet to be fed again
   * @param resume that of the last message which it applied as the builder
   */
  public record StageDescription(
      @Nullable StageStats stats, boolean isSealed, @Nullable ResumePoint resume) {}
}
