package io.ringstream.control;

import io.ringstream.api.AuditEntry;
import io.ringstream.consensus.EntryId;
import io.ringstream.plan.Checkpoint;
import io.ringstream.plan.Generation;
import io.ringstream.plan.Plan;
import io.ringstream.watch.WatchState;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * All that control has committed.
 *
 * @param round how many rounds led to it
 * @param audit the newest entries, oldest first. It is no part of the plan.
 * @param auditArchived the nodes have the entries up to this one in their histories
 * @param watches with their alerts. They are no part of the plan either.
 */
record ControlState(
    long round,
    Plan plan,
    Ledger ledger,
    List<AuditEntry> audit,
    WatchState watches,
    long auditArchived) {
  /** A snapshot of version 0.1 has no watches. */
  ControlState {
    watches = Objects.requireNonNullElse(watches, WatchState.EMPTY);
  }

  ControlState(long round, Plan plan, Ledger ledger, List<AuditEntry> audit, WatchState watches) {
    this(round, plan, ledger, audit, watches, 0);
  }

  /**
   * The part that changes many times a second.
   *
   * @param positions how far each shard had got at the newest watermark
   * @param stamps for each shard, the watermarks that it has not yet stored itself
   * @param checkpoints for each generation, the newest point of which all journals are copied
   * @param acknowledged for each shard, an entry of its log that covers its position and every
   *     stamp that control has let go of
   */
  record Ledger(
      long watermark,
      long[] positions,
      List<List<Stamp>> stamps,
      Map<Long, Checkpoint> checkpoints,
      List<EntryId> acknowledged) {
    Ledger {
      // A ledger may be older than epochs.
      acknowledged = acknowledged.isEmpty() ? unknownEntries(positions.length) : acknowledged;
    }

    static Ledger empty(int shards) {
      return new Ledger(
          0,
          new long[shards],
          Collections.nCopies(shards, List.of()),
          Map.of(),
          unknownEntries(shards));
    }

    /** Empty if links were acknowledged before an upgrade, and the shard has not reported since. */
    Optional<EntryId> acknowledgedOf(int shard) {
      return Optional.of(acknowledged.get(shard))
          .filter(entry -> positions[shard] == 0 || !entry.equals(EntryId.NONE));
    }

    private static List<EntryId> unknownEntries(int shards) {
      return Collections.nCopies(shards, EntryId.NONE);
    }

    long saved() {
      return LongStream.of(positions).sum();
    }
  }

  Checkpoint checkpoint(Generation generation) {
    return ledger.checkpoints().getOrDefault(generation.id(), generation.base());
  }
}
