package io.ringstream.harness.faults;

import io.ringstream.api.Job;
import io.ringstream.api.Status;
import io.ringstream.api.Watch;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.Ring;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.workload.Indicators;
import io.ringstream.harness.workload.Rule;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A node dies at each step of a cut. */
@Tag("long")
class CutStepsIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  /** A step may be over before the kill lands. Every try is judged, and one must land in time. */
  private static final int TRIES = 5;

  private static final Duration STRETCH = Duration.ofMillis(20);

  private enum Step {
    ORDERED(cut -> true),
    HALF_BUILT(cut -> cut.progress() != null && cut.progress() > 0.3),
    ABOUT_TO_SWITCH(cut -> cut.progress() != null && cut.progress() > 0.9),
    SWITCHED(Client::hasEnded);

    @SuppressWarnings("ImmutableEnumChecker")
    final Predicate<Job> isReached;

    Step(Predicate<Job> isReached) {
      this.isReached = isReached;
    }

    /** Whether a cut that is seen thus after the kill was still at this step. */
    boolean lastsUntil(Job cut) {
      return this == SWITCHED ? !cut.purged() : !Client.hasEnded(cut);
    }
  }

  @Test
  void aCutOutlivesTheLeadersOfControlAndOfAShard() {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      for (Step step : Step.values()) {
        strike(drill, step, Role.CONTROL_LEADER, false);
      }
      strike(drill, Step.HALF_BUILT, Role.SHARD_LEADER, false);
      strike(drill, Step.SWITCHED, Role.SHARD_LEADER, false);
      strikeAllAsACutPartsWatchedNames(drill);
      drill.finish();
    }
  }

  @Test
  void aCutOutlivesTheStagesOfBothGenerations() {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      strike(drill, Step.ORDERED, Role.HEAD, false);
      strike(drill, Step.HALF_BUILT, Role.HEAD, true);
      strike(drill, Step.HALF_BUILT, Role.HOME, true);
      strike(drill, Step.ABOUT_TO_SWITCH, Role.BUILDER, true);
      strike(drill, Step.ABOUT_TO_SWITCH, Role.DIRECTORY, false);
      strike(drill, Step.SWITCHED, Role.BUILDER, true);
      drill.finish();
    }
  }

  /**
   * The cut ends many matches, and the batches that wait for the restart restore some before any
   * ring answers. The oracle demands a second alert for each. A long list of unseen names makes
   * every check of the watches last longer than it takes to kill the nodes.
   */
  private static void strikeAllAsACutPartsWatchedNames(Drill drill) {
    drill.recorder.watch("feed", Watch.Definition.of(Indicators.unseen(200_000), null));
    // The routine's cuts leave these sensors alone.
    Rule sensors = IntStream.range(34, 40).mapToObj(Rule::seenBy).reduce(Rule::or).orElseThrow();
    drill.carryOut(Instruction.cut("parting", sensors.and(Rule.unheld())));
    drill.nodes.killAll();
    drill.nodes.restartAll();
    drill.awaitHealthy();
  }

  private static void strike(Drill drill, Step step, Role role, boolean ofNewRing) {
    for (int i = 0; i < TRIES; i++) {
      if (landsInTime(drill, step, role, ofNewRing)) {
        return;
      }
    }
    throw new AssertionError("No kill of the " + role + " landed while a cut was " + step);
  }

  private static boolean landsInTime(Drill drill, Step step, Role role, boolean ofNewRing) {
    drill.awaitHealthy();
    drill.network.degrade(STRETCH, 0);
    Instruction cut = drill.routine.nextCut();
    drill.recorder.job(cut);
    drill.await(
        step.name(), () -> drill.recorder.lastSeen(cut), step.isReached.or(Client::hasEnded));
    Function<Status, Optional<Integer>> player =
        status ->
            role.in(status, ofNewRing ? status.generations().getLast() : Ring.serving(status));
    int victim =
        player
            .apply(drill.awaitStatus("a " + role, status -> player.apply(status).isPresent()))
            .orElseThrow();
    drill.nodes.kill(victim);
    boolean inTime = step.lastsUntil(drill.look(cut));
    drill.nodes.note("the kill came " + (inTime ? "at " : "after ") + step);
    drill.network.heal();
    drill.awaitDone(cut);
    drill.bringBack(victim);
    drill.awaitPurged(cut);
    return inTime;
  }
}
