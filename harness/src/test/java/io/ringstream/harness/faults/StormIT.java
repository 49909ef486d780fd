package io.ringstream.harness.faults;

import io.ringstream.harness.Clusters;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.http.Await;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Faults of all kinds in quick succession, while jobs of all kinds run. Each comes as soon as the
 * cluster says that it is whole.
 */
@Tag("long")
class StormIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final int FAULTS = 10;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void everyPromiseHoldsThroughAStorm(long seed) {
    var random = new SplittableRandom(seed);
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      List<Path> disks = drill.nodes.all().stream().map(drill.nodes::copyDisk).toList();
      for (int i = 0; i < FAULTS; i++) {
        int victim = drill.find(Role.values()[random.nextInt(Role.values().length)]);
        Instruction job = drill.routine.next();
        drill.recorder.job(job);
        Await.sleep(Duration.ofMillis(random.nextInt(2_000)));
        Fault fault = Fault.values()[(int) ((seed + i) % Fault.values().length)];
        Runnable end = fault.begin(drill, victim, disks.get(victim));
        Await.sleep(Duration.ofMillis(random.nextInt(4_000)));
        drill.recorder.interrogate(victim);
        end.run();
        drill.awaitDone(job);
      }
      drill.finish();
    }
  }
}
