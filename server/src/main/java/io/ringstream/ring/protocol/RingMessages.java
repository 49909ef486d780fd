package io.ringstream.ring.protocol;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.ringstream.api.Freshness;
import io.ringstream.directory.DirectoryMessages.LookedUp;
import io.ringstream.forest.EntityLookup;
import io.ringstream.forest.GroupSizeHistogram;
import io.ringstream.forest.StageSetPage;
import io.ringstream.forest.StageSetScanner;
import io.ringstream.forest.StageStats;
import io.ringstream.home.Attempt;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.rpc.ErrorResponse;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.platform.rpc.RpcRequest.Done;
import io.ringstream.ring.protocol.TakeoverMessages.ResumePoint;
import io.ringstream.service.QuestionTimeline;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages that pass through the ring, and the requests that its head and stages serve. */
public final class RingMessages {
  /** In place of a view's generation: whichever generation of the main forest serves. */
  public static final long MAIN_FOREST = 0;

  private RingMessages() {}

  /**
   * Sent to the stage after those in {@code allStats}. A ring message visits every stage from its
   * first on.
   *
   * @param sequence its number among all ring messages of the ring epoch
   * @param opens it is the first ring message that the receiving stage gets in this term
   * @param sealsBefore the stages before this one seal after its links, which ends an era
   * @param entityLookups those of all its questions, which come after all its links
   * @param wantsHistogram one of its questions is about the shape of the graph
   * @param isPart the next message has more of the same round
   * @param resume null in a part, and if the head began before feature level 3
   */
  public record RingMessage(
      RingEpochId ringEpoch,
      long metadataVersion,
      long sequence,
      int firstStage,
      boolean opens,
      List<byte[]> bundles,
      int sealsBefore,
      @EntityLookupCodec List<EntityLookup> entityLookups,
      boolean wantsHistogram,
      List<StageStats> allStats,
      @Since(FeatureLevels.THIRD) long term,
      @Since(FeatureLevels.THIRD) boolean isPart,
      @Since(FeatureLevels.THIRD) @Nullable ResumePoint resume)
      implements RpcRequest<Done>, ToStage {
    @Override
    public boolean resumable() {
      return true;
    }

    @Override
    public boolean bulk() {
      return true;
    }

    @Override
    public int nextStage() {
      return firstStage + allStats.size();
    }

    /** Returns the message that a sealed stage forwards. */
    public RingMessage after(
        List<byte[]> left, List<EntityLookup> relabelled, List<StageStats> passed) {
      return new RingMessage(
          ringEpoch,
          metadataVersion,
          sequence,
          firstStage,
          opens,
          left,
          sealsBefore,
          relabelled,
          wantsHistogram,
          passed,
          term,
          isPart,
          resume);
    }

    public RingMessage sentUnder(long version, boolean isFirst) {
      return new RingMessage(
          ringEpoch,
          version,
          sequence,
          firstStage,
          isFirst,
          bundles,
          sealsBefore,
          entityLookups,
          wantsHistogram,
          allStats,
          term,
          isPart,
          resume);
    }
  }

  /**
   * Sent by the builder to the head when a message has completed the ring.
   *
   * @param relabelled its bundles, for the head's log, if a sealed stage may have changed them
   */
  public record RingResult(
      RingEpochId ringEpoch,
      long sequence,
      @EntityLookupCodec List<EntityLookup> entityLookups,
      GroupSizeHistogram.@Nullable SnapshotPoint moment,
      List<StageStats> allStats,
      @Since(FeatureLevels.THIRD) long term,
      @Since(FeatureLevels.THIRD) List<byte[]> relabelled)
      implements RpcRequest<Done> {
    @Override
    public boolean bulk() {
      return !relabelled.isEmpty();
    }

    @Override
    public boolean resumable() {
      return true;
    }
  }

  /**
   * Sent by a stage of 0.3.1 when a message waits for the next stage to open. A head ends an era
   * only once that stage is open, so it has no use for this.
   */
  @JsonTypeName("PendingLookup")
  public record WaitingForStage(RingEpochId ringEpoch, long sequence, List<StageStats> allStats)
      implements RpcRequest<Done> {
    @Override
    public boolean resumable() {
      return true;
    }
  }

  /** Asks any node to find the sets of these names for a head, through the retired stages. */
  public record ResolveNames(
      RingEpochId ringEpoch,
      @EntityLookupCodec List<EntityLookup> names,
      int retired,
      long watermark,
      @Since(FeatureLevels.THIRD) long heldFor,
      @Since(FeatureLevels.THIRD) @Nullable Attempt attempt)
      implements RpcRequest<ResolvedNames> {}

  public record ResolvedNames(@EntityLookupCodec List<EntityLookup> names) {}

  /** Asks the head for its latest attempt, with the present homes. */
  public record ReadAttempt(RingEpochId ringEpoch) implements RpcRequest<Attempt> {}

  /** Asks the serving head for the groups of these entities, at one watermark. */
  public record LookupRequest(
      @EntityLookupCodec List<EntityLookup> entityLookups,
      boolean wantsShape,
      Freshness freshness,
      long timeoutMillis,
      String token)
      implements RpcRequest<LookupResponse> {
    /** The share of the head's queue for what nodes ask by themselves. No token has this name. */
    public static final String NO_TOKEN = "(cluster)";

    public LookupRequest(
        List<EntityLookup> entityLookups,
        boolean wantsShape,
        Freshness freshness,
        long timeoutMillis) {
      this(entityLookups, wantsShape, freshness, timeoutMillis, NO_TOKEN);
    }
  }

  /**
   * Asks the head of a generation that need not serve yet. The watches use it to learn what a job
   * will change before it takes effect.
   */
  public record LookUpInGeneration(long generation, LookupRequest lookup)
      implements RpcRequest<LookupResponse> {}

  /** Asks the head of a view's generation, which answers only while that generation serves. */
  public record LookUpInView(long generation, LookupRequest lookup)
      implements RpcRequest<LookupResponse> {}

  /**
   * The answer to any question, and where to find the evidence for it.
   *
   * @param endStage every link of the answer's graph has reached a stage before this one
   * @param crowded only a head of 0.4.0 sets it, and only such a node reads it
   */
  public record LookupResponse(
      ReadView readView,
      @EntityLookupCodec List<EntityLookup> entityLookups,
      long links,
      long entities,
      long groups,
      long largest,
      @Nullable Shape shape,
      int endStage,
      @Since(FeatureLevels.THIRD) @Nullable QuestionTimeline timeline,
      @Since(FeatureLevels.THIRD) boolean crowded) {
    public LookupResponse(
        ReadView readView,
        List<EntityLookup> entityLookups,
        long links,
        long entities,
        long groups,
        long largest,
        @Nullable Shape shape,
        int endStage,
        @Nullable QuestionTimeline timeline) {
      this(
          readView,
          entityLookups,
          links,
          entities,
          groups,
          largest,
          shape,
          endStage,
          timeline,
          false);
    }
  }

  /**
   * Asks a gatherer to take a question to a head, together with others.
   *
   * @param forest a view's generation, or {@link #MAIN_FOREST}
   */
  public record PassQuestion(LookupRequest question, @Since(FeatureLevels.FOURTH) long forest)
      implements RpcRequest<LookupResponse> {}

  public record GatheredQuestions(
      List<LookupRequest> questions, @Since(FeatureLevels.FOURTH) long forest)
      implements RpcRequest<GatheredAnswers> {}

  public record GatheredAnswers(List<GatheredAnswer> answers) {}

  /** It has one of the two. */
  public record GatheredAnswer(
      @Nullable LookupResponse response, @Nullable ErrorResponse failure) {}

  /** The whole graph at an answer's watermark: its groups, and how far each shard's links reach. */
  public record Shape(GroupSizeHistogram histogram, long[] positions) {}

  /** The graph that an answer describes, and where each shard's links end in it. */
  public record ReadView(
      long watermark,
      boolean stale,
      List<String> mutes,
      RingEpochId ringEpoch,
      long metadataVersion,
      long[] positions) {}

  /** A stage, which is read from a replica's disk if it is retired, and else from its host. */
  public record StageRef(RingEpochId ringEpoch, int index, boolean retired) {}

  /** See {@link StageSetScanner#find}. Without a snapshot point, it asks about a sealed stage. */
  public record FindSets(
      StageRef stage,
      GroupSizeHistogram.@Nullable SnapshotPoint moment,
      StageSetScanner.Search search)
      implements RpcRequest<FoundSets> {}

  /** There is no page if the stage can no longer be read as of the snapshot point. */
  public record FoundSets(@Nullable StageSetPage candidates) {}

  /** Asks a stage in memory what the directory will say once the stage is retired. */
  public record LookUpInStage(StageRef stage, long[] labels) implements RpcRequest<LookedUp> {
    private static final int BULK_LABELS = 4_096;

    @Override
    public boolean bulk() {
      return labels.length > 2 * BULK_LABELS;
    }
  }
}
