package io.ringstream.controller.state;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.ringstream.api.AuditEntry;
import io.ringstream.controller.protocol.HistoryMark;
import io.ringstream.controller.protocol.WatermarkRange;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.ForestProgress;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.TermStart;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.watch.WatchState;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * All that the controller has committed.
 *
 * @param round how many rounds led to it
 * @param audit the newest entries, oldest first. It is no part of the metadata.
 * @param auditArchived the nodes have the entries up to this one in their archives
 * @param watches with their alerts. They are no part of the metadata either.
 * @param history which active controller committed which of those rounds
 * @param feeds the changes to the groups of each forest that answers
 */
public record ControllerState(
    long round,
    @JsonProperty("plan") ClusterMetadata metadata,
    Ledger ledger,
    List<AuditEntry> audit,
    WatchState watches,
    long auditArchived,
    ControllerHistory history,
    Revisions revisions,
    TimeTrust timeTrust,
    @Since(FeatureLevels.THIRD) Map<String, ChangeFeed> feeds) {
  /** A snapshot of version 0.1 has no watches, and one from before 0.3 has no history. */
  public ControllerState {
    watches = Objects.requireNonNullElse(watches, WatchState.EMPTY);
    revisions = Objects.requireNonNullElse(revisions, Revisions.EMPTY);
    timeTrust = Objects.requireNonNullElse(timeTrust, TimeTrust.AFTER_UPGRADE);
    history = Objects.requireNonNullElse(history, ControllerHistory.FOUNDING);
  }

  public ControllerState(
      long round,
      ClusterMetadata metadata,
      Ledger ledger,
      List<AuditEntry> audit,
      WatchState watches) {
    this(
        round,
        metadata,
        ledger,
        audit,
        watches,
        0,
        ControllerHistory.FOUNDING,
        Revisions.EMPTY,
        TimeTrust.OF_NEW_CLUSTER,
        Map.of());
  }

  /**
   * The part of the state that changes many times a second.
   *
   * @param positions how far each shard had got at the newest watermark
   * @param stamps for each shard, the watermarks that it has not yet stored itself
   * @param checkpoints for each generation, the newest point of which all journals are copied
   * @param acknowledged for each shard, an entry of its log that covers its position and every
   *     watermark range that the controller has discarded
   * @param freeze where the rings stand while a job's switch is being decided
   * @param emptyBatches how many of the positions were taken by batches without links
   * @param terms the latest of each shard that acknowledges links without one of its replicas
   */
  public record Ledger(
      long watermark,
      long[] positions,
      List<List<WatermarkRange>> stamps,
      Map<Long, RingCheckpoint> checkpoints,
      List<LogEntryId> acknowledged,
      @Nullable RingFreeze freeze,
      long emptyBatches,
      @Since(FeatureLevels.FOURTH) Map<Integer, List<TermStart>> terms) {
    public Ledger {
      terms = Objects.requireNonNullElse(terms, Map.of());
      // A ledger that was stored before Raft epochs existed lacks this field.
      acknowledged = acknowledged.isEmpty() ? unknownEntries(positions.length) : acknowledged;
    }

    /** A ledger in which every position is a link's. */
    public Ledger(
        long watermark,
        long[] positions,
        List<List<WatermarkRange>> stamps,
        Map<Long, RingCheckpoint> checkpoints,
        List<LogEntryId> acknowledged,
        @Nullable RingFreeze freeze) {
      this(watermark, positions, stamps, checkpoints, acknowledged, freeze, 0, Map.of());
    }

    public static Ledger empty(int shards) {
      return new Ledger(
          0,
          new long[shards],
          Collections.nCopies(shards, List.of()),
          Map.of(),
          unknownEntries(shards),
          null);
    }

    /** Empty if links were acknowledged before an upgrade, and the shard has not reported since. */
    public Optional<LogEntryId> acknowledgedOf(int shard) {
      return Optional.of(acknowledged.get(shard))
          .filter(entry -> positions[shard] == 0 || !entry.equals(LogEntryId.NONE));
    }

    private static List<LogEntryId> unknownEntries(int shards) {
      return Collections.nCopies(shards, LogEntryId.NONE);
    }

    /** The newest watermark that a ring may reach. */
    public long ringWatermark() {
      return freeze == null ? watermark : freeze.watermark();
    }

    public long[] ringPositions() {
      return freeze == null ? positions : freeze.positions();
    }

    public long saved() {
      return LongStream.of(positions).sum();
    }
  }

  /** Names this state for its witnesses, together with a committed entry of the log. */
  public HistoryMark mark(LogEntryId committed) {
    boolean hasGrown = metadata.placements().control().members().size() > 1;
    return new HistoryMark(
        history.tenures().getLast().id(), round, committed, history.vouches(), hasGrown);
  }

  /** Whether this is the state that the mark names, or has followed from it. */
  public boolean includes(HistoryMark mark) {
    return mark.round() <= round && history.attributes(mark.round(), mark.tenure());
  }

  /** How far that generation had got at its last checkpoint. */
  public ForestProgress savedProgress(ForestGeneration generation) {
    return checkpoint(generation);
  }

  public RingCheckpoint checkpoint(ForestGeneration generation) {
    return ledger.checkpoints().getOrDefault(generation.id(), generation.base());
  }
}
