package io.ringstream.harness.faults;

import static java.util.stream.Collectors.averagingLong;
import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Status;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.Promises;
import io.ringstream.harness.Ring;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.history.History;
import io.ringstream.harness.history.History.Sending;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.workload.Batch;
import io.ringstream.harness.workload.Naming;
import io.ringstream.harness.workload.Traffic;
import io.ringstream.harness.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A ring that is fed less than the senders need, while the shards could take it all. */
@Tag("long")
class SlowRingIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  /** Its rounds and eras are small, and each takes several round trips. A save takes only two. */
  private static final ClusterSpec SPEC = Ring.withTinyStages(5).withMemory("2g");

  private static final int LINKS = 1_060_000;

  /** This share is sent before the network is slowed. */
  private static final double OPENING = 0.1;

  /** It leaves the ring about a third of {@link #FLOOD}. */
  private static final Duration DELAY = Duration.ofMillis(60);

  private static final Pace FLOOD = Pace.of(70_000).withoutProbes();

  /** The controller aims at 250,000. Left alone, the lag would pass 600,000. */
  private static final long MAX_LAG_LINKS = 400_000;

  @Test
  void floodsAreThrottledLagStaysBoundedAndAQuietProducerGetsThrough() {
    var workload = new Floods(Traffic.SCAN.of(43, LINKS));
    try (var drill = new Drill(clusters, SPEC, workload)) {
      drill.recorder.hireAnalysts(4);
      drill.recorder.sendUpTo(OPENING, Pace.of(200_000).withoutProbes());
      drill.recorder.awaitSent(OPENING);
      drill.awaitHealthy();

      drill.network.degrade(DELAY, 0);
      long slowedNanos = System.nanoTime();
      drill.recorder.sendUpTo(1, FLOOD);
      List<Status> seen = watchUntilAllIsSaved(drill, workload);
      drill.network.heal();

      History history = Promises.assertKept(drill.recorder);
      assertThat(seen.stream().mapToLong(Status::lagLinks).max().orElseThrow())
          .as("the greatest lag")
          .isLessThan(MAX_LAG_LINKS);
      assertThat(seen.stream().anyMatch(Status::throttled)).as("a status says so").isTrue();
      assertThatFloodsBoreTheRefusals(history, workload, slowedNanos);
    }
  }

  private static List<Status> watchUntilAllIsSaved(Drill drill, Workload workload) {
    long links = (long) workload.batches() * workload.linksPerBatch();
    var seen = new ArrayList<Status>();
    drill.awaitStatus(
        "every link to be saved",
        status -> {
          seen.add(status);
          return status.linksSaved() >= links;
        });
    return seen;
  }

  private static void assertThatFloodsBoreTheRefusals(
      History history, Workload workload, long sinceNanos) {
    Map<Boolean, Double> refusalsPerBatch =
        history.sendings().stream()
            .filter(sending -> !sending.repeat() && sending.dueNanos() - sinceNanos > 0)
            .collect(
                partitioningBy(
                    sending -> workload.producer(sending.batch()) == Floods.QUIET,
                    averagingLong(SlowRingIT::refusals)));
    assertThat(refusalsPerBatch.get(true))
        .as("429s for each quiet batch, against half of those for each batch of a flood")
        .isLessThan(refusalsPerBatch.get(false) / 2);
  }

  private static long refusals(Sending sending) {
    return sending.exchanges().stream().filter(sent -> sent.reply().status() == 429).count();
  }

  /** One batch in sixty is from a quiet producer, and eight others share the rest. */
  private record Floods(Workload scan) implements Workload {
    static final int QUIET = 0;

    @Override
    public int producer(int index) {
      return index % 60 == 0 ? QUIET : 1 + index % 8;
    }

    @Override
    public int batches() {
      return scan.batches();
    }

    @Override
    public int linksPerBatch() {
      return scan.linksPerBatch();
    }

    @Override
    public int entities() {
      return scan.entities();
    }

    @Override
    public Batch batch(int index) {
      return scan.batch(index);
    }

    @Override
    public Naming naming(int entity) {
      return scan.naming(entity);
    }
  }
}
