package io.ringstream.controller;

import io.ringstream.metadata.Forest;
import io.ringstream.watch.WatchState;
import java.util.ArrayList;
import java.util.List;

/**
 * Says which views keep their watches from being checked, and what a user can do about it.
 *
 * @param graceMillis a shorter wait for a view that answers is not worth a warning
 */
record WatchedViewWaits(WatchEvaluators evaluators, WatchSwitchGuard guard, long graceMillis) {
  private static final int MAX_NAMED_WATCHES = 10;

  /** Whether that forest is such a view's, so that its watches' alerts may be abandoned. */
  boolean isAwaited(String forest) {
    return !forest.equals(Forest.MAIN_VIEW)
        && (evaluators.isSuspended(forest)
            || evaluators.of(forest).stalledMillis() >= graceMillis
            || evaluators.onGroupsOf(forest).stalledMillis() >= graceMillis
            || guard.viewsHoldingUpAJob(graceMillis).contains(forest));
  }

  List<String> warnings(WatchState state) {
    var warnings = new ArrayList<String>();
    for (String view : evaluators.suspendedViews()) {
      warnings.add(
          evaluators.hasFailed(view) && !state.idsInView(view).isEmpty()
              ? "The view %s has failed, so its watches (%s) are not checked, and cuts wait for them. Make the room that it needs, and it is built again. Or remove them with --abandon-alerts."
                  .formatted(view, named(state.idsInView(view)))
              : "The watches in the view %s are suspended until it is ready.".formatted(view));
    }
    for (String view : guard.viewsHoldingUpAJob(graceMillis)) {
      List<String> ids = state.idsInView(view);
      if (!ids.isEmpty()) {
        warnings.add(
            "A job waits until the view %s has been built and has caught up, so that its watches (%s) can be checked. If the job matters more, remove them with --abandon-alerts: their alerts that are due are then never raised."
                .formatted(view, named(ids)));
      }
    }
    return warnings;
  }

  static String named(List<String> ids) {
    return ids.size() <= MAX_NAMED_WATCHES
        ? String.join(", ", ids)
        : "%s and %d more"
            .formatted(named(ids.subList(0, MAX_NAMED_WATCHES)), ids.size() - MAX_NAMED_WATCHES);
  }
}
