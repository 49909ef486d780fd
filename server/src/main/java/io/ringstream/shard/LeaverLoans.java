package io.ringstream.shard;

import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.shard.dedup.FetchProducers;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.SetAsideLinks;
import io.ringstream.shard.store.StoredChunk;
import io.ringstream.shard.store.TermHistory;
import java.util.List;
import java.util.Optional;

/**
 * Lends what a leaving replica has beside its store. No leader talks to it once it is outside the
 * group, so it neither applies the end of its log nor takes back what it has set aside. Yet those
 * may be the only copies. Only the maintenance loop may call.
 */
final class LeaverLoans {
  private final ReplicatedLog<?> log;
  private final ShardStateMachine machine;
  private final SetAsideLinks setAside;

  /** Where its store ended when it was last found to be behind, and when it last salvaged. */
  private long behindAt = -1;

  private long salvagedAt = -1;

  LeaverLoans(ReplicatedLog<?> log, ShardStateMachine machine, SetAsideLinks setAside) {
    this.log = log;
    this.machine = machine;
    this.setAside = setAside;
  }

  /** See {@link SetAsideLinks#read}. */
  List<StoredChunk> links(PositionRange gap, TermHistory history) {
    if (gap.from() >= machine.store().end()) {
      salvageIfStalled();
    }
    return setAside.read(gap, history);
  }

  Optional<FetchProducers.Part> producers(FetchProducers request) {
    if (!machine.archive().hasMade(request.spill())) {
      salvageIfStalled();
    }
    return machine.archive().lend(request);
  }

  /** A purge has deleted what was set aside. */
  void forget() {
    salvagedAt = -1;
  }

  /** A replica that still follows a leader will soon have applied those entries. */
  private void salvageIfStalled() {
    long end = machine.store().end();
    if (end == behindAt && end != salvagedAt) {
      salvagedAt = end;
      log.salvage();
      machine.setSalvagedAside();
    }
    behindAt = end;
  }
}
