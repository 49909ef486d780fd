package io.ringstream.control;

import static java.util.Objects.requireNonNull;

import io.ringstream.api.AuditEntry;
import io.ringstream.consensus.Machine;
import io.ringstream.net.Stored;
import io.ringstream.net.Wire;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Revision;
import io.ringstream.watch.WatchChange;
import io.ringstream.watch.WatchState;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Control's replicated state. The leader decides, and an entry is simply the outcome; so followers
 * decide nothing, and cannot come to differ from it.
 */
public final class ControlMachine implements Machine<Boolean> {
  private volatile @Nullable ControlState state;

  /** It counts only if it follows straight on the state that it was drafted from. */
  @Stored
  record Round(
      long round,
      @Nullable Revision revision,
      ControlState.Ledger ledger,
      List<AuditEntry> recorded,
      List<WatchChange> watchChanges,
      long auditArchived) {
    /** An entry of version 0.1 has no changes to watches. */
    Round {
      watchChanges = Objects.requireNonNullElse(watchChanges, List.of());
    }
  }

  @Stored
  private record Snapshot(@Nullable ControlState state) {}

  @Nullable ControlState state() {
    return state;
  }

  @Override
  public Boolean apply(byte[] entry) {
    Round next = Wire.decodeStored(entry, Round.class);
    ControlState before = state;
    if (next.round() != (before == null ? 0 : before.round()) + 1) {
      return false;
    }
    Plan plan = before == null ? null : before.plan();
    Revision revision = next.revision();
    WatchState watches = before == null ? WatchState.EMPTY : before.watches();
    for (WatchChange change : next.watchChanges()) {
      watches = watches.apply(change);
    }
    state =
        new ControlState(
            next.round(),
            revision == null
                ? requireNonNull(plan)
                : revision.applyTo(plan == null ? List.of() : plan.orders()).orElseThrow(),
            next.ledger(),
            Audit.extended(
                before == null ? List.of() : before.audit(), next.recorded(), next.auditArchived()),
            watches,
            next.auditArchived());
    return true;
  }

  @Override
  public boolean canSnapshot() {
    return true;
  }

  @Override
  public byte[] snapshot() {
    return Wire.encode(new Snapshot(state));
  }

  @Override
  public void open(byte @Nullable [] snapshot) {
    state = snapshot == null ? null : Wire.decodeStored(snapshot, Snapshot.class).state();
  }

  @Override
  public void jumpTo(byte[] snapshot) {
    open(snapshot);
  }
}
