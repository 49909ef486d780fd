package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.Clusters;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.workload.Rule;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Cuts by name start from the table of pairs, while a node fails at each step that only such a
 * build has. The node pauses itself at a system call of that step.
 */
@Tag("long")
class PairTableIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  /** So few new links for each cut that no fold comes between two. */
  private static final int BATCHES_PER_CUT = 20;

  private enum Step {
    ORIENTING("write */build/%d/1-*.shuffle", Fault.POWER_LOSS),
    WEIGHING("write */build/%d/3-*.shuffle", Fault.CUT_OFF),
    WRITING("sync */build/%d/*.pairs.build.tmp", Fault.OLDER_DISK),
    COPYING("sync */forest/%d/*.pairs.fetch.tmp", Fault.WIPE);

    final String call;
    final Fault fault;

    Step(String call, Fault fault) {
      this.call = call;
      this.fault = fault;
    }
  }

  @Test
  void cutsReadOnlyWhatChangedThoughANodeFailsAtEachStep() {
    var grind = Grind.withEchoes();
    try (var drill = new Drill(clusters, Drill.FIVE_NODES.withSetting("fold-every=2s"), grind)) {
      drill.recorder.hireAnalysts(6);
      int sent = Grind.END_OF_ECHOES - BATCHES_PER_CUT * Step.values().length;
      send(drill, (double) sent / grind.batches());
      drill.awaitStatus(
          "a table of pairs",
          status -> status.generations().size() == 1 && status.generations().getFirst().id() > 1);
      // That fold may have begun before the last links, and another would then take a cut's place.
      // A cut's table has all links so far, and a fold that is under way gives way to it.
      var levelling = cutByName(grind, Step.values().length);
      assertThat(drill.carryOut(levelling).dropped()).isPositive();
      drill.awaitPurged(levelling);
      List<Path> disks = drill.nodes.all().stream().map(drill.nodes::copyDisk).toList();
      for (Step step : Step.values()) {
        sent += BATCHES_PER_CUT;
        send(drill, (double) sent / grind.batches());
        long next = drill.serving().id() + 1;
        drill.nodes.pauseNextAt(step.call.formatted(next));
        var cut = cutByName(grind, step.ordinal());
        drill.recorder.job(cut);
        int victim = drill.nodes.awaitPaused();
        Runnable end = step.fault.beginWhilePaused(drill, victim, disks.get(victim));

        assertThat(drill.awaitDone(cut).dropped()).isPositive();

        end.run();
        drill.recorder.interrogate(victim);
        drill.awaitPurged(cut);
        drill.assertOnlyGenerationIs(next);
        assertThat(drill.nodes.all().stream().map(drill.nodes::log))
            .anyMatch(log -> log.contains("generation " + next + " has read what has changed"));
        drill.awaitHealthy();
      }
      drill.finish();
    }
  }

  private static Instruction cutByName(Grind grind, int batch) {
    return Instruction.cut("name-" + batch, Rule.touches(grind, grind.batch(batch).src()[0]));
  }

  private static void send(Drill drill, double share) {
    drill.recorder.sendUpTo(share, Pace.of(100_000).withoutProbes());
    drill.recorder.awaitSent(share);
  }
}
