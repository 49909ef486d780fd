package io.ringstream.control;

import io.ringstream.plan.Generation;
import io.ringstream.plan.Plan;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a forest must be built again from the links, because all replicas of some part of it
 * are damaged or out of reach. Those replicas may come back. So the serving forest is never given
 * up before its replacement is ready, and the replacement is dropped if the forest recovers first.
 */
final class ForestRebuilder {
  private static final Logger LOG = LoggerFactory.getLogger(ForestRebuilder.class);
  private static final long UNAVAILABLE_MILLIS = 5_000;
  private static final long MIN_WAIT_MILLIS = 40_000;
  private static final long REBUILT_LINKS_PER_MILLI = 1_000;

  private final Roster roster;
  private final RingWatch watch;
  private final DirectoryReconciler directory;
  private final LongSupplier clock;
  private final long replaceAfterMillis;
  private final Map<Long, Long> unavailableSinceMillis = new HashMap<>();

  ForestRebuilder(
      Roster roster,
      RingWatch watch,
      DirectoryReconciler directory,
      LongSupplier clock,
      Duration replaceAfter) {
    this.roster = roster;
    this.watch = watch;
    this.directory = directory;
    this.clock = clock;
    this.replaceAfterMillis = replaceAfter.toMillis();
  }

  boolean isLost(Generation generation) {
    return unavailableMillis(generation) >= UNAVAILABLE_MILLIS;
  }

  void reconcile(Draft draft) {
    Plan plan = draft.plan();
    observe(plan);
    Generation serving = plan.serving();
    Generation building = plan.building();
    if (building == null) {
      if (isLost(serving)) {
        LOG.warn("Part of generation {} is missing, so a replacement is built", serving.id());
        draft.revise(plan.building(serving.ordersThrough()));
      }
    } else if (plan.isReplacingForest() && isAvailable(serving)) {
      LOG.info("Generation {} is available again, and needs no replacement", serving.id());
      draft.revise(plan.withGenerations(serving, null));
    } else if (plan.isReplacingForest() && watch.hasCaughtUp(building, draft.watermark())) {
      LOG.info("Generation {} replaces generation {}", building.id(), serving.id());
      draft.revise(plan.withGenerations(building.withFloor(draft.watermark()), null));
    } else if (isLost(building) && !mayComeBack(draft, building)) {
      LOG.warn("Part of generation {} is lost, so its build starts again", building.id());
      draft.revise(plan.building(building.ordersThrough()));
    }
  }

  private void observe(Plan plan) {
    unavailableSinceMillis.keySet().removeIf(id -> plan.generation(id).isEmpty());
    for (Generation generation : plan.generations()) {
      if (isAvailable(generation)) {
        unavailableSinceMillis.remove(generation.id());
      } else if (watch.isStuck(generation) || !hasDirectory(generation)) {
        unavailableSinceMillis.putIfAbsent(generation.id(), clock.getAsLong());
      } else {
        // It is only being repaired, which takes as long as it takes.
        unavailableSinceMillis.remove(generation.id());
      }
    }
  }

  /** A new leader knows this of no generation, so it changes nothing until it has heard more. */
  private boolean isAvailable(Generation generation) {
    return watch.progress(generation).isPresent() && hasDirectory(generation);
  }

  private boolean hasDirectory(Generation generation) {
    return generation.directory().retired() == 0 || directory.isAvailable(generation);
  }

  /**
   * A node that is down may have what a build lacks. Waiting for it pays only for about as long as
   * starting again would take, because the order must also end if that node never returns.
   */
  private boolean mayComeBack(Draft draft, Generation generation) {
    long restartMillis = draft.checkpoint(generation).fed() / REBUILT_LINKS_PER_MILLI;
    long waitMillis = Math.min(replaceAfterMillis, Math.max(MIN_WAIT_MILLIS, restartMillis));
    return draft.plan().memberIds().stream().anyMatch(roster::isDown)
        && unavailableMillis(generation) < waitMillis;
  }

  private long unavailableMillis(Generation generation) {
    Long since = unavailableSinceMillis.get(generation.id());
    return since == null ? -1 : clock.getAsLong() - since;
  }
}
