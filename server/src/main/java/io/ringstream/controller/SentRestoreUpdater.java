package io.ringstream.controller;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Restore;
import io.ringstream.api.Restore.Step;
import io.ringstream.controller.protocol.RestoreMessages.AdvanceRestore;
import io.ringstream.controller.protocol.RestoreMessages.ReportRestore;
import io.ringstream.controller.protocol.RestoreMessages.Restored;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.StoredRestore;
import io.ringstream.metadata.StoredRestore.Progress;
import java.util.List;
import java.util.Locale;

/** Takes a restore that a client sends through the same steps as one from a store. */
final class SentRestoreUpdater {
  private SentRestoreUpdater() {}

  static void report(NextControllerState pendingState, ReportRestore ask) {
    StoredRestore known = pendingState.metadata().restore();
    var source = StoredRestore.Source.sent(ask.report().backup(), ask.report().links());
    var options = new Restore.Options("", null, false, ask.report().withoutWebhooks(), false);
    if (ask.report().step() == Step.PREPARING) {
      if (known != null && !known.request().source().isSent()) {
        pendingState.metadata().requireNoUnfinishedRestore();
      }
      if (RestoreUpdater.hasLinks(pendingState)) {
        throw new Refusal(Code.CONFLICT, "This cluster has links already.");
      } else if (known != null
          && known.progress().step() == Step.LINKS
          && !known.request().source().equals(source)) {
        // Its pages may be on their way.
        throw RestoreUpdater.notFromThisBackup();
      }
      RestoreUpdater.begin(
          pendingState,
          new StoredRestore.Request(source, options, ask.by(), ask.nowMillis()),
          ask.report().stoppedAtHold() ? List.of(Restore.STOPPED_AT_HOLD) : List.of());
    } else if (known == null) {
      throw Refusal.notFound("restore");
    } else if (!known.request().source().equals(source)) {
      throw RestoreUpdater.notFromThisBackup();
    } else {
      Progress next = after(known.progress(), ask.report());
      if (!next.equals(known.progress())) {
        Restored restored =
            known.progress().step() == Step.PREPARING
                ? Restored.only(ask.report().safeguards())
                : Restored.NOTHING;
        RestoreUpdater.advance(pendingState, new AdvanceRestore(known, next, restored));
      }
      if (!options.equals(known.request().options())) {
        var request =
            new StoredRestore.Request(source, options, ask.by(), known.request().beganMillis());
        pendingState.revise(pendingState.metadata().withRestore(new StoredRestore(request, next)));
      }
    }
  }

  /** A client that resumes reports every step again. Only a failed restore goes back for that. */
  private static Progress after(Progress known, Restore.Report report) {
    Step step = report.step();
    int ahead = step.compareTo(known.step());
    if (ahead > 0 && known.step() != stepBefore(step)) {
      throw new Refusal(
          Code.CONFLICT,
          "The restore is still at the step %s: run it again with --resume."
              .formatted(known.step().name().toLowerCase(Locale.ROOT)));
    } else if (step == Step.FINISHED) {
      return known.resumed().noting(List.of(), report.complete()).at(step);
    } else if (ahead > 0 || known.failed()) {
      return known.withLinks(step == Step.FOREST ? report.links() : 0).at(step);
    }
    return known;
  }

  private static Step stepBefore(Step step) {
    return switch (step) {
      case PREPARING, LINKS -> Step.PREPARING;
      case FOREST -> Step.LINKS;
      case FINISHING -> Step.FOREST;
      case FINISHED -> Step.FINISHING;
    };
  }
}
