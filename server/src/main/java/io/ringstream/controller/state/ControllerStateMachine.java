package io.ringstream.controller.state;

import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteSource;
import io.ringstream.api.AuditEntry;
import io.ringstream.controller.state.ControllerHistory.Tenure;
import io.ringstream.metadata.AcceptedLosses;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataChange;
import io.ringstream.metadata.MetadataChanges;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.codec.StoredFormat;
import io.ringstream.platform.disk.FileContent;
import io.ringstream.platform.raft.ReplicatedStateMachine;
import io.ringstream.watch.WatchLogRecord;
import io.ringstream.watch.WatchState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The controller's Raft state machine. The leader makes every decision, and a log entry holds only
 * the outcome, so followers cannot diverge from it.
 */
public final class ControllerStateMachine implements ReplicatedStateMachine<Boolean> {

  private volatile @Nullable ControllerState state;

  /**
   * A log entry with the outcome of one round. It is applied only if it directly follows the state
   * from which it was computed.
   *
   * @param timeTrust null if the round leaves it as it is
   * @param revision the whole metadata. A cluster's first round has it, as do the rounds in which
   *     versions before 0.3 changed the metadata.
   * @param newTenure only in the first round of an active controller
   */
  @StoredFormat
  public record Round(
      long round,
      @Nullable MetadataUpdate revision,
      List<MetadataChange> metadataChanges,
      ControllerState.Ledger ledger,
      List<AuditEntry> recorded,
      List<WatchLogRecord> watchChanges,
      long auditArchived,
      @Nullable Tenure newTenure,
      List<Revisions.Accepted> accepted,
      @Nullable TimeTrust timeTrust,
      @Since(FeatureLevels.THIRD) List<ChangeFeed.Update> feedUpdates) {
    /** An entry of version 0.1 has no changes to watches. */
    public Round {
      watchChanges = Objects.requireNonNullElse(watchChanges, List.of());
    }

    /** The first round of a cluster. */
    public static Round founding(ClusterMetadata metadata, TimeTrust timeTrust) {
      return new Round(
          1,
          MetadataUpdate.of(metadata, 0),
          List.of(),
          ControllerState.Ledger.empty(metadata.placements().shards().size()),
          List.of(),
          List.of(),
          0,
          null,
          List.of(),
          timeTrust,
          List.of());
    }
  }

  @StoredFormat
  private record Snapshot(@Nullable ControllerState state) {}

  public @Nullable ControllerState state() {
    return state;
  }

  @Override
  public Boolean apply(byte[] entry) {
    Round next = CborCodec.decodeStored(entry, Round.class);
    ControllerState before = state;
    if (next.round() != (before == null ? 0 : before.round()) + 1) {
      return false;
    }
    ClusterMetadata metadata = before == null ? null : before.metadata();
    MetadataUpdate revision = next.revision();
    WatchState watches = before == null ? WatchState.EMPTY : before.watches();
    for (WatchLogRecord change : next.watchChanges()) {
      watches = watches.apply(change);
    }
    ClusterMetadata revised =
        revision == null
            ? MetadataChanges.apply(next.metadataChanges(), requireNonNull(metadata))
            : revision.applyTo(metadata == null ? List.of() : metadata.jobs().all()).orElseThrow();
    ControllerHistory history = before == null ? ControllerHistory.FOUNDING : before.history();
    Tenure tenure = next.newTenure();
    if (tenure != null && tenure.vouched()) {
      revised = AcceptedLosses.withOneMore(revised);
    }

    state =
        new ControllerState(
            next.round(),
            revised,
            next.ledger(),
            AuditEntryBuilder.extended(
                before == null ? List.of() : before.audit(), next.recorded(), next.auditArchived()),
            watches,
            next.auditArchived(),
            tenure == null ? history : history.with(tenure),
            (before == null ? Revisions.EMPTY : before.revisions())
                .with(next.accepted(), revised.featureLevel()),
            Objects.requireNonNullElse(
                next.timeTrust(), before == null ? TimeTrust.AFTER_UPGRADE : before.timeTrust()),
            ChangeFeed.apply(before == null ? Map.of() : before.feeds(), next.feedUpdates()));
    return true;
  }

  @Override
  public boolean canSnapshot() {
    return true;
  }

  @Override
  public byte[] snapshot() {
    return CborCodec.encode(new Snapshot(state));
  }

  @Override
  public void open(byte @Nullable [] snapshot) {
    state = snapshot == null ? null : CborCodec.decodeStored(snapshot, Snapshot.class).state();
  }

  @Override
  public void jumpTo(byte[] snapshot) {
    open(snapshot);
  }

  @Override
  public boolean needsSalvage() {
    return false;
  }

  /** With all watches and alerts a snapshot has about 90 MB, for which the heap has no room. */
  @Override
  public FileContent snapshotContent() {
    var snapshot = new Snapshot(state);
    return out -> CborCodec.write(snapshot, out);
  }

  @Override
  public void openStored(@Nullable ByteSource snapshot) throws IOException {
    state = snapshot == null ? null : CborCodec.readStored(snapshot, Snapshot.class).state();
  }

  @Override
  public void jumpToStored(ByteSource snapshot) throws IOException {
    openStored(snapshot);
  }
}
