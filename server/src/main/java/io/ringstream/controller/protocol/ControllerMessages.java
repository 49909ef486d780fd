package io.ringstream.controller.protocol;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.ConfirmedTime;
import io.ringstream.api.Job;
import io.ringstream.api.Policy;
import io.ringstream.api.Roll;
import io.ringstream.api.Status;
import io.ringstream.api.Token;
import io.ringstream.controller.protocol.WitnessMessages.Testimony;
import io.ringstream.metadata.AccessTokens;
import io.ringstream.metadata.ArchiveLog;
import io.ringstream.metadata.ClockJump;
import io.ringstream.metadata.HomeLineup;
import io.ringstream.metadata.JobAndAuditArchive;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobProgress;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.LaterTaggings;
import io.ringstream.metadata.MetadataNews;
import io.ringstream.metadata.MetadataPublisher;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.metadata.Readiness;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.metadata.ShardPositions;
import io.ringstream.metadata.StoredHold;
import io.ringstream.metadata.StoredPolicy;
import io.ringstream.metadata.TermStart;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.platform.rpc.RpcRequest.Done;
import io.ringstream.service.Author;
import io.ringstream.service.FencingToken;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The requests that the active controller serves. Each is idempotent. */
public final class ControllerMessages {
  private ControllerMessages() {}

  /**
   * A change requested by a user. A copy that arrives late is stopped by its author's {@link
   * FencingToken}, so only a change that has one may be relayed.
   */
  public interface Change<R> extends RpcRequest<R> {
    Author author();

    default String by() {
      return author().name();
    }

    @Override
    default boolean mayRelay() {
      return author().fence() != null;
    }
  }

  /** Precedes every {@link Change} that a client asks for. */
  public record IssueFence(String subject) implements RpcRequest<FencingToken> {}

  /** A linearizable read of a subject's revision. */
  public record ReadRevision(String subject) implements RpcRequest<CurrentRevision> {}

  public record CurrentRevision(long number) {}

  /**
   * Sent by every node. The reply is held briefly, unless the controller has newer metadata than
   * the node. It is refused with a conflict if another process runs as the same member, or if the
   * node has seen a history that was overruled.
   *
   * @param clock the time of day by the node's own clock
   * @param isRemoved the node knows that it has been removed, and so needs no more metadata
   * @param testimony what the node has seen of the controller's history
   * @param zone from its settings, or the empty string
   * @param isStopping it has been told to stop, and wants its work taken over
   * @param metadataSource see {@link MetadataNews#source}
   */
  public record Heartbeat(
      NodeAddress node,
      int endedJobs,
      NodeReport nodeReport,
      ClockReading clock,
      boolean isRemoved,
      Testimony testimony,
      String zone,
      boolean isStopping,
      @Since(FeatureLevels.THIRD) long metadataSource)
      implements RpcRequest<HeartbeatResponse> {
    public MetadataPublisher.Copy metadataCopy() {
      return new MetadataPublisher.Copy(
          node.id(), metadataSource, nodeReport.metadataVersion(), endedJobs);
    }

    @Override
    public OptionalInt askingNode() {
      return OptionalInt.of(node.id());
    }
  }

  /**
   * The controller's reply to one node.
   *
   * @param revision newer metadata, before feature level 3
   * @param time null until a new leader has heard enough clocks
   * @param news newer metadata, from feature level 3 on
   */
  public record HeartbeatResponse(
      @Nullable MetadataUpdate revision,
      HistoryMark mark,
      Set<Integer> ready,
      @Nullable ClusterTime time,
      @Since(FeatureLevels.SECOND) @Nullable Map<Integer, Set<Integer>> catchingUp,
      @Since(FeatureLevels.THIRD) @Nullable MetadataNews news,
      @Since(FeatureLevels.FOURTH) @Nullable Set<Integer> unheard) {
    /** The version of the metadata that it brings, or 0. */
    public long offeredVersion() {
      if (news != null) {
        return news.version();
      }
      return revision == null ? 0 : revision.metadata().version();
    }

    public Readiness readiness() {
      return new Readiness(
          ready, catchingUp == null ? Map.of() : catchingUp, unheard == null ? Set.of() : unheard);
    }
  }

  /** A liveness probe, which the target's network thread answers. */
  public record AskIncarnation() implements RpcRequest<Incarnation> {
    @Override
    public boolean mayRelay() {
      return false;
    }
  }

  public record Incarnation(long value) {}

  /**
   * A node's time of day.
   *
   * @param expectedMillis what it would be if the clock had not jumped since the last agreed time
   * @param isWitness false while the node has only its own clock at its start to go by
   * @param fitsLastRun whether the clock, at that start, went on from the time of an earlier run
   */
  public record ClockReading(
      long millis, long expectedMillis, boolean isWitness, boolean fitsLastRun) {
    public ClockReading(long millis, long expectedMillis, boolean isWitness) {
      this(millis, expectedMillis, isWitness, false);
    }
  }

  /**
   * The median of the members' clocks.
   *
   * @param agreed most members' clocks are close to it, and have not jumped there
   * @param jumped most are close to it, but have jumped there
   */
  public record ClusterTime(long millis, boolean agreed, boolean jumped) {
    public ClusterTime(long millis, boolean agreed) {
      this(millis, agreed, false);
    }
  }

  /**
   * Sent to any node by one that cannot find the controller. It asks for metadata newer than {@code
   * knownVersion}. {@code node} is the asker.
   */
  public record GetMetadata(int node, long knownVersion, int endedJobs)
      implements RpcRequest<MetadataResponse> {
    @Override
    public OptionalInt askingNode() {
      return OptionalInt.of(node);
    }
  }

  /**
   * The members {@code configured} and the zone are from the settings of the node that was asked.
   */
  public record MetadataResponse(
      @Nullable MetadataUpdate revision,
      Set<Integer> configured,
      boolean reachesController,
      String zone) {}

  /** Makes a node a working member, at the address in its heartbeats. */
  public record AddNode(int node, Author author) implements Change<Roll> {}

  public record DrainNode(int node, Author author) implements Change<Roll> {}

  public record RemoveNode(int node, Author author) implements Change<Roll> {}

  public record ListNodes() implements RpcRequest<Roll> {}

  /**
   * A progress report from a shard's leader. The reply comes once a watermark covers {@code end}.
   *
   * @param entry a committed entry of its log, at or after those that the other figures come from
   * @param emptyBatches the positions without a watermark that batches without links have taken
   * @param fence from the last reply. Without the current one, {@code end} is not counted.
   * @param behind the replicas that the leader has not waited for; null if there are none
   * @param incomplete those that have yet to fetch the links before a snapshot; null likewise
   * @param terms the shard's latest, while a replica that is behind may have a deposed leader's log
   * @param taken by token, the batches that it has taken since its last report; null if there are
   *     none
   */
  public record ReportShardProgress(
      int node,
      int shard,
      long end,
      long stampedThrough,
      LogEntryId entry,
      long waitingLinks,
      long storedBytes,
      DiskDemand demand,
      long[] emptyBatches,
      @Nullable FencingToken fence,
      @Since(FeatureLevels.THIRD) @Nullable List<Integer> behind,
      @Since(FeatureLevels.FOURTH) @Nullable List<Integer> incomplete,
      @Since(FeatureLevels.FOURTH) @Nullable List<TermStart> terms,
      @Since(FeatureLevels.FOURTH) @Nullable Map<String, DiskCredit> taken)
      implements RpcRequest<ShardProgressResponse> {
    /** A report of a shard that has had no batch without links. */
    public ReportShardProgress(
        int node,
        int shard,
        long end,
        long stampedThrough,
        LogEntryId entry,
        long waitingLinks,
        long storedBytes,
        DiskDemand demand,
        @Nullable FencingToken fence) {
      this(
          node,
          shard,
          end,
          stampedThrough,
          entry,
          waitingLinks,
          storedBytes,
          demand,
          new long[0],
          fence,
          null,
          null,
          null,
          null);
    }
  }

  /**
   * The reply to a progress report: the watermarks that the shard has not logged yet, and its
   * credit for more links.
   *
   * @param end how far watermarks cover the shard
   * @param creditLinks how many more links it may accept before it reports again
   * @param room how much of the disks it may fill before it reports again
   * @param greatestRoom a batch beyond this need not wait, since only a cut can make room for it
   * @param routingVersion it must save no batch that was routed by an older version
   * @param refusedSenders a disk is short of room, and they are over their quota or their share
   */
  public record ShardProgressResponse(
      long end,
      List<WatermarkRange> stamps,
      long creditLinks,
      boolean diskFull,
      DiskCredit room,
      DiskCredit greatestRoom,
      FencingToken fence,
      int routingVersion,
      @Since(FeatureLevels.THIRD) List<String> refusedSenders) {}

  /**
   * A head's long poll for a watermark. If {@code fresh}, the reply is at least as new as anything
   * decided before the request arrived; otherwise it waits a moment for a watermark beyond {@code
   * known}.
   *
   * @param progress the last point that has completed the ring, if any has
   * @param stoodAt the last such point that was a watermark
   */
  public record PollWatermark(
      RingEpochId ringEpoch,
      @Nullable RingCheckpoint progress,
      long stoodAt,
      long known,
      boolean fresh,
      EraReport eras)
      implements RpcRequest<WatermarkResponse> {}

  /**
   * What the head of a ring with homes reports besides its progress.
   *
   * @param ends the checkpoints at the ends of the eras that have yet to retire, in their order
   * @param slowHome the node that holds up every round, or {@code NOBODY}
   * @param settledTerm the last term whose takeover is complete
   * @param firstLoggedStage the head can feed this stage and all later ones again
   * @param lineup null unless it is newer than the one in the head's metadata
   */
  public record EraReport(
      List<RingCheckpoint> ends,
      int slowHome,
      @Since(FeatureLevels.THIRD) long settledTerm,
      @Since(FeatureLevels.THIRD) int firstLoggedStage,
      @Since(FeatureLevels.THIRD) @Nullable HomeLineup lineup) {
    public static final EraReport NONE = new EraReport(List.of(), RpcException.NOBODY);

    public EraReport(List<RingCheckpoint> ends, int slowHome) {
      this(ends, slowHome, 0, 0, null);
    }
  }

  /**
   * The newest watermark that a ring may reach, and the state of the asking generation there.
   *
   * @param freshAt the newest watermark of all, which is higher only while the rings are frozen
   * @param leaders for each shard, a node that surely has its links
   * @param epochs for each shard, the epoch that a replica must have reached to be read at these
   *     positions
   * @param stop positions at which a round must end, because the feed of changes goes on from there
   */
  public record WatermarkResponse(
      long watermark,
      long freshAt,
      long[] positions,
      int[] leaders,
      int[] epochs,
      Role role,
      long floor,
      long metadataVersion,
      @Since(FeatureLevels.THIRD) long @Nullable [] stop) {
    public WatermarkResponse(
        long watermark,
        long freshAt,
        long[] positions,
        int[] leaders,
        int[] epochs,
        Role role,
        long floor,
        long metadataVersion) {
      this(watermark, freshAt, positions, leaders, epochs, role, floor, metadataVersion, null);
    }

    /** How far a round may go that begins at those positions. */
    public long[] limitFrom(long[] start) {
      return stop != null
              && !ShardPositions.hasReached(start, stop)
              && ShardPositions.hasReached(stop, start)
              && ShardPositions.hasReached(positions, stop)
          ? ShardPositions.widened(stop, positions.length)
          : positions;
    }
  }

  public enum Role {
    SERVING,
    BUILDING,
    SUPERSEDED
  }

  /**
   * Sent by a builder that has sealed, to open the next stage. It is refused until the ring has
   * room.
   */
  public record AddStage(RingEpochId ringEpoch, int stage) implements RpcRequest<Done> {}

  /**
   * Reports that a ring message was lost, perhaps by the fault of {@code suspect}.
   *
   * @param slowSender the sender, if the connection stood and the message was too slow, which may
   *     be the fault of either end; or else {@code NOBODY}
   * @param termWillDo the homes are unharmed, so a new term can cure it
   */
  public record ReportRingFailure(
      RingEpochId ringEpoch,
      int suspect,
      int slowSender,
      @Since(FeatureLevels.THIRD) long term,
      @Since(FeatureLevels.THIRD) boolean termWillDo)
      implements RpcRequest<Done> {}

  /** Reports that some of a generation's groups must be wrong. From feature level 4 on. */
  public record ReportContradiction(long generation, String what) implements RpcRequest<Done> {}

  /**
   * Submits a job. For a cut, {@code holds} are the predicates that were compiled into its spec, by
   * id. For a hunter's tagging, they are those of the holds and policies that it was checked
   * against. A mute that {@code isRestored} was in force in a backup, and is taken whatever it
   * costs.
   */
  public record SubmitJob(
      JobSpec spec,
      Map<String, String> holds,
      JobAndAuditArchive.Lookup earlier,
      Author author,
      @Nullable PolicyDecision decision,
      boolean isRestored,
      @Since(FeatureLevels.SECOND) List<ClockJump> clockJumps)
      implements Change<Jobs> {
    public SubmitJob(
        JobSpec spec,
        Map<String, String> holds,
        JobAndAuditArchive.Lookup earlier,
        Author author,
        @Nullable PolicyDecision decision) {
      this(spec, holds, earlier, author, decision, false, List.of());
    }

    /** For a job that no policy has ordered. */
    public SubmitJob(
        JobSpec spec, Map<String, String> holds, JobAndAuditArchive.Lookup earlier, Author author) {
      this(spec, holds, earlier, author, null);
    }
  }

  /**
   * What a policy's cut was decided on.
   *
   * @param watermark for aging, before which it began to count
   */
  public record PolicyDecision(String name, StoredPolicy policy, long watermark) {}

  public record ReadUsage() implements RpcRequest<Usage> {}

  /**
   * What decides when aging counts. It has no say in which links go.
   *
   * @param diskFill that of the fullest disk among the nodes that are up and hold replicas
   * @param diskFull a batch has lately been refused for its size
   * @param freeing a cut has taken effect, and {@code diskFill} may not show that yet
   * @param linksThatFit an estimate, or 0 if there is none
   */
  @JsonIgnoreProperties({"linksSaved", "linksStored"})
  public record Usage(
      long watermark,
      double diskFill,
      boolean diskFull,
      boolean freeing,
      @Since(FeatureLevels.THIRD) long linksThatFit) {
    /** A disk is short of room from this fill. */
    public static final double SHORT_OF_ROOM = 0.8;

    public boolean isShortOfRoom() {
      return diskFill >= SHORT_OF_ROOM || diskFull;
    }
  }

  /** Names the senders that aging has found well over their quota. It is repeated each second. */
  public record ReportOverQuota(List<String> senders) implements RpcRequest<Done> {}

  public record CancelJob(
      Job.Kind kind, String id, Author author, long atMillis, JobAndAuditArchive.Lookup earlier)
      implements Change<Jobs> {}

  /** Asks for one job, or without an id for all jobs of that kind that are not retired. */
  public record GetJobs(Job.Kind kind, @Nullable String id, JobAndAuditArchive.Lookup earlier)
      implements RpcRequest<Jobs> {}

  /**
   * Jobs, with how far the running ones have got.
   *
   * @param retired how many retired jobs come directly before a list; 0 if the list leaves some out
   * @param running by the job's number
   */
  public record Jobs(
      List<JobRecord> jobs,
      int retired,
      Map<Integer, JobProgress> running,
      List<UnfinishedCut> unfinishedCuts) {
    /** {@code heeded} has the numbers of the later taggings whose links it spares. */
    public record UnfinishedCut(
        int number, String id, @Since(FeatureLevels.THIRD) List<Integer> heeded) {
      public static UnfinishedCut of(JobRecord cut) {
        return new UnfinishedCut(
            cut.number(),
            cut.spec().id(),
            cut.spec().heeded().taggings().stream().map(LaterTaggings.Tagging::number).toList());
      }
    }
  }

  /** Reports what the tagging with that number has found so far in the links at that watermark. */
  public record ReportTaggingCount(
      int tagging, long watermark, JobMatchCounts counts, long positionsRead, long positionsLeft)
      implements RpcRequest<Done> {}

  public record SetPolicy(String id, Policy policy, Author author, long atMillis)
      implements Change<Policies> {}

  public record RemovePolicy(String id, Author author) implements Change<Policies> {}

  /** An admin vouches that it is {@code nowMillis}. */
  public record ConfirmTime(long nowMillis, Author author) implements Change<ConfirmedTime> {}

  public record ListPolicies() implements RpcRequest<Policies> {}

  public record Policies(Map<String, StoredPolicy> policies) {}

  public record SetHold(String id, String keep, int bytes, Author author, long atMillis)
      implements Change<HoldList> {}

  public record LiftHold(String id, Author author) implements Change<HoldList> {}

  public record ListHolds() implements RpcRequest<HoldList> {}

  public record HoldList(Map<String, StoredHold> holds) {}

  /** Creates a token, gives it a new secret or retires its old one, and sets the given facts. */
  public record SetToken(
      Token token,
      @Nullable String site,
      @Since(FeatureLevels.THIRD) Map<String, String> facts,
      Author author)
      implements Change<AccessTokens> {}

  /** Sent by a node whose settings name a first token that the metadata has never seen. */
  public record OfferToken(int node, Token token) implements RpcRequest<AccessTokens> {}

  public record RevokeToken(String name, Author author) implements Change<AccessTokens> {}

  public record LimitToken(String name, Token.Limits limits, Author author)
      implements Change<AccessTokens> {}

  /** With null, the token never expires. */
  public record SetTokenExpiry(String name, @Nullable Instant expiresAt, Author author)
      implements Change<AccessTokens> {}

  public record ListTokens() implements RpcRequest<AccessTokens> {}

  /** A linearizable read of the token that accepts a secret. */
  public record CheckSecret(String sha256) implements RpcRequest<CheckedSecret> {}

  /** {@code token} is null if none in that version of the metadata accepts the secret. */
  public record CheckedSecret(@Nullable Token token, long metadataVersion) {}

  public record ReadAudit(long after, int limit) implements RpcRequest<AuditPage> {}

  /** The entries up to {@code archived} are only in the nodes' archives. */
  public record AuditPage(List<AuditEntry> entries, long archived) {}

  /** Adds an event that changes no metadata to the audit log. A retry may record it twice. */
  public record RecordAudit(String by, String action, String subject, String detail)
      implements RpcRequest<Done> {}

  /**
   * Sent by every node. It says how many jobs and audit entries the node has on disk, and asks for
   * the next ones.
   */
  public record PullHistory(int node, long jobs, long audit) implements RpcRequest<HistoryPage> {}

  /**
   * Asks any node for the records of its archive that follow the given numbers. {@code node} is the
   * asker, and must be a member.
   */
  public record CopyHistory(int node, long jobs, long audit) implements RpcRequest<HistoryPage> {}

  /** If {@code needsPeer}, the controller no longer has some of the records that come next. */
  public record HistoryPage(
      List<ArchiveLog.Entry> jobs, List<ArchiveLog.Entry> audit, boolean needsPeer) {
    public boolean isEmpty() {
      return jobs.isEmpty() && audit.isEmpty();
    }
  }

  /** A linearizable read of the newest watermark. */
  public record ReadWatermark() implements RpcRequest<ReadResponse> {}

  /** The same, for reading links at: it waits while a job may yet take effect below it. */
  public record ReadFinalWatermark() implements RpcRequest<ReadResponse> {}

  public record ReadResponse(long watermark, long[] positions, long metadataVersion) {}

  /**
   * A fresh read of the last entry of a shard's log that the controller has acted on.
   *
   * @param opening differs each time that the node opens the log
   */
  public record ReadFloor(int shard, int node, long opening) implements RpcRequest<LogEntryId> {}

  /**
   * Asks for the status, which is healthy only if the controller has heard from this incarnation of
   * the asking node.
   */
  public record GetStatus(int node, long incarnation) implements RpcRequest<Status> {}
}
