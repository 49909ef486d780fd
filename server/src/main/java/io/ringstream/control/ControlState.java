package io.ringstream.control;

import io.ringstream.api.AuditEntry;
import io.ringstream.plan.Checkpoint;
import io.ringstream.plan.Generation;
import io.ringstream.plan.Plan;
import io.ringstream.watch.WatchState;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * All that control has committed.
 *
 * @param round how many rounds led to it
 * @param audit oldest first. It is no part of the plan, so only control's members hold it.
 * @param watches with their alerts. They are no part of the plan either.
 */
record ControlState(
    long round, Plan plan, Ledger ledger, List<AuditEntry> audit, WatchState watches) {
  /** A snapshot of version 0.1 has no watches. */
  ControlState {
    watches = Objects.requireNonNullElse(watches, WatchState.EMPTY);
  }

  /**
   * The part that changes many times a second.
   *
   * @param positions how far each shard had got at the newest watermark
   * @param stamps for each shard, the watermarks that it has not yet stored itself
   * @param checkpoints for each generation, the newest point of which all journals are copied
   */
  record Ledger(
      long watermark,
      long[] positions,
      List<List<Stamp>> stamps,
      Map<Long, Checkpoint> checkpoints) {
    static Ledger empty(int shards) {
      return new Ledger(0, new long[shards], Collections.nCopies(shards, List.of()), Map.of());
    }

    long saved() {
      return LongStream.of(positions).sum();
    }
  }

  Checkpoint checkpoint(Generation generation) {
    return ledger.checkpoints().getOrDefault(generation.id(), generation.base());
  }
}
