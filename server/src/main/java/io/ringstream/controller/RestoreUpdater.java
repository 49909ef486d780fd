package io.ringstream.controller;

import io.ringstream.api.Backup;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Restore;
import io.ringstream.controller.job.PolicyUpdater;
import io.ringstream.controller.protocol.RestoreMessages.AdvanceRestore;
import io.ringstream.controller.protocol.RestoreMessages.ReadRestore;
import io.ringstream.controller.protocol.RestoreMessages.ReportRestore;
import io.ringstream.controller.protocol.RestoreMessages.StartRestore;
import io.ringstream.controller.state.AuditEntryBuilder;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClockJump;
import io.ringstream.metadata.ClockJumps;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.LearnedSettings;
import io.ringstream.metadata.ShardPositions;
import io.ringstream.metadata.SignOnState;
import io.ringstream.metadata.StoredRestore;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Commits the start and the progress of a restore. */
record RestoreUpdater(Supplier<ActiveController> controller) {
  void serve(LoopRpc endpoint) {
    endpoint.serve(
        ReadRestore.class,
        _ -> controller.get().restore(Author.cluster(AuditEntryBuilder.CLUSTER), _ -> {}));
    endpoint.serve(
        StartRestore.class,
        ask -> controller.get().restore(ask.author(), next -> start(next, ask.request())));
    endpoint.serve(
        ReportRestore.class,
        ask ->
            controller.get().restore(ask.author(), next -> SentRestoreUpdater.report(next, ask)));
    endpoint.serve(
        AdvanceRestore.class,
        ask ->
            controller
                .get()
                .restore(Author.cluster(ask.before().request().by()), next -> advance(next, ask)));
  }

  static void start(NextControllerState pendingState, StoredRestore.Request wanted) {
    StoredRestore known = pendingState.metadata().restore();
    boolean isSameBackup = known != null && known.request().source().equals(wanted.source());
    boolean mayBeginAnew =
        known == null
            || (known.request().source().isSent() && known.progress().step() != Restore.Step.LINKS)
            || (known.progress().failed() && known.progress().step() == Restore.Step.PREPARING);
    if (known != null && known.state() == Restore.State.DONE && isEmptiedByACut(pendingState)) {
      // A repeat would report links that are gone.
      throw notFromThisBackup();
    } else if (known != null && isSameBackup && (wanted.options().resume() || !mayBeginAnew)) {
      resume(pendingState, known, wanted);
    } else if (!mayBeginAnew || hasLinks(pendingState)) {
      throw notFromThisBackup();
    } else {
      begin(pendingState, wanted, List.of());
    }
  }

  /**
   * Unless none was ever saved, or a cut has dropped them all and none was saved since. No cut
   * undoes a restore, since the shards would take its pages for repeats.
   */
  static boolean hasLinks(NextControllerState pendingState) {
    StoredRestore restore = pendingState.metadata().restore();
    boolean hasTakenPages = restore != null && restore.progress().step() != Restore.Step.PREPARING;
    return LongStream.of(pendingState.positions()).anyMatch(end -> end > 0)
        && (hasTakenPages || !isEmptiedByACut(pendingState));
  }

  private static boolean isEmptiedByACut(NextControllerState pendingState) {
    ClusterMetadata metadata = pendingState.metadata();
    return metadata.jobs().all().stream()
        .anyMatch(
            job ->
                job.state() instanceof JobRecord.Done done
                    && done.dropped() > 0
                    && done.kept() == 0
                    && metadata.mutes(job.number()).isEmpty()
                    && ShardPositions.hasReached(job.positions(), pendingState.positions()));
  }

  static Refusal notFromThisBackup() {
    return new Refusal(
        Code.CONFLICT,
        "This cluster has links, or a restore, that are not from this backup: use a new one. If it has only the links of a test, and no restore, lift its holds and mutes, and drop them with \"ringstream cut --where true\".");
  }

  static void begin(
      NextControllerState pendingState, StoredRestore.Request request, List<String> notes) {
    pendingState.metadata().requireFinalizedForRestore();
    var begun = new StoredRestore(request, StoredRestore.Progress.NONE.noting(notes, true));
    pendingState.revise(pendingState.metadata().withRestore(begun));
    audit(pendingState, Restore.AUDIT_ACTION, request);
  }

  private static void resume(
      NextControllerState pendingState, StoredRestore known, StoredRestore.Request wanted) {
    boolean isRepeat =
        known.request().options().equals(wanted.options())
            && (known.state() == Restore.State.RUNNING
                || (known.state() == Restore.State.DONE && !wanted.options().resume()));
    if (isRepeat) {
      return;
    }
    if (!wanted.options().resume()) {
      throw new Refusal(
          Code.CONFLICT, "This cluster has begun to restore this backup: add --resume to go on.");
    }
    var request =
        new StoredRestore.Request(
            wanted.source(),
            wanted.options(),
            wanted.by(),
            known.request().beganMillis(),
            wanted.bytes());
    var resumed = new StoredRestore(request, known.progress().resumed());
    pendingState.revise(pendingState.metadata().withRestore(resumed));
    audit(pendingState, "restore.resumed", wanted);
  }

  static void advance(NextControllerState pendingState, AdvanceRestore ask) {
    ClusterMetadata metadata = pendingState.metadata();
    StoredRestore after = ask.before().with(ask.after());
    if (!ask.before().equals(metadata.restore())) {
      if (after.equals(metadata.restore())) {
        return;
      }
      throw Refusal.unavailable("The restore has moved on.");
    }
    if (ask.before().progress().step() == Restore.Step.PREPARING
        && ask.after().step() == Restore.Step.LINKS) {
      if (metadata.jobs().current().isPresent()) {
        throw Refusal.unavailable("It waits for the cluster's jobs to end.");
      }
      // No ring then holds up the links, and a bulk build makes their forest.
      metadata = metadata.withDiscardedForest();
    }
    Backup.Safeguards safeguards = ask.restored().safeguards();
    if (safeguards != null) {
      metadata = withSafeguards(metadata, safeguards);
    }
    pendingState.revise(
        PolicyUpdater.withPaused(metadata, ask.restored().policies(), after.request())
            .withAccessTokens(metadata.access().tokens().withRestored(ask.restored().tokens()))
            .withRestore(after));
    ask.restored().audit().forEach(pendingState.audit()::restore);
  }

  private static ClusterMetadata withSafeguards(
      ClusterMetadata metadata, Backup.Safeguards safeguards) {
    SignOnState signOn = metadata.access().signOn();
    for (Backup.ShutOut person : safeguards.shutOut()) {
      signOn = signOn.shuttingOut(person.name(), person.accounts());
    }
    List<ClockJump> jumps =
        safeguards.clockJumps().stream()
            .map(it -> new ClockJump(it.afterMillis(), it.toMillis(), it.aheadMillis()))
            .toList();
    Backup.Learned learned = safeguards.learned();
    return (learned == null
            ? metadata
            : LearnedSettings.addTo(metadata, learned, ClusterApi.Jobs.MAX_KNOWN_TAGS))
        .withSignOn(signOn)
        .withClockJumps(new ClockJumps(metadata.clockJumps()).withRestored(jumps).all());
  }

  private static void audit(
      NextControllerState pendingState, String action, StoredRestore.Request request) {
    pendingState
        .audit()
        .record(request.by(), action, request.source().id(), request.options().from());
  }
}
