package io.ringstream.harness.bench;

import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.history.History;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.recorder.Recorder;
import io.ringstream.harness.recorder.Routine;
import io.ringstream.harness.workload.Naming;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Traffic;
import io.ringstream.harness.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One run at one rate: the load, and the things that are done to the cluster meanwhile. */
final class Trial {
  /** Long enough to ride out any repair; a cluster further behind has plainly failed. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(20);

  /** When the machine's counters are read. */
  enum Moment {
    WARM,
    BEFORE_CUT,
    END,
    AFTER_AUDIT
  }

  private record Event(double second, Runnable action) {}

  private final LoadOptions load;
  private final Traffic traffic;
  private final long rate;
  private final Workload workload;
  private final @Nullable LocalCluster local;
  private final Map<Moment, Meter> meters = new EnumMap<>(Moment.class);

  /** {@code local} is null for a cluster that someone else runs. */
  Trial(LoadOptions load, Traffic traffic, long rate, @Nullable LocalCluster local) {
    this.load = load;
    this.traffic = traffic;
    this.rate = rate;
    this.workload =
        traffic.of(
            load.seed, load.historyLinks + rate * (load.warmUpSeconds + load.durationSeconds));
    this.local = local;
  }

  Result run(Client client) {
    if (client.summary().links() > 0) {
      throw new IllegalStateException("The oracle must know every link: use a new cluster.");
    }
    Duration patience = Duration.ofSeconds(load.patienceSeconds);
    var routine = new Routine();
    try (var recorder = new Recorder(client, workload, load.kinds, patience)) {
      if (load.orderPauseSeconds != null) {
        recorder.hireOperator(routine, Duration.ofSeconds(load.orderPauseSeconds));
      }
      loadHistory(recorder);
      recorder.hireAnalysts(load.analysts);
      long startNanos = System.nanoTime();
      Pace pace = Pace.of(rate).onConnections(load.connections(traffic));
      recorder.sendUpTo(1, pace.sheddingAfter(MAX_DELAY));
      for (Event event : events(recorder)) {
        long dueNanos = startNanos + (long) (event.second() * 1e9);
        Await.sleep(Duration.ofNanos(Math.max(0, dueNanos - System.nanoTime())));
        event.action().run();
      }
      if (load.orderPauseSeconds != null) {
        recorder.dismissOperator();
        recorder.awaitSent(1);
        recorder.order(routine.nextCut());
      }
      History history = recorder.finish();
      read(Moment.AFTER_AUDIT);
      var run = new Result.Run(load, traffic, rate, workload, history, startNanos);
      return new Result(run, meters, local);
    }
  }

  private void loadHistory(Recorder recorder) {
    if (load.historyLinks > 0) {
      long startNanos = System.nanoTime();
      double share = (double) load.historyLinks / workload.linksPerBatch() / workload.batches();
      recorder.sendUpTo(share, Pace.flood().withoutProbes());
      recorder.awaitSent(share);
      System.out.printf(
          "Loaded %,d links in %d s.%n",
          load.historyLinks, Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());
    }
  }

  private List<Event> events(Recorder recorder) {
    var events = new ArrayList<Event>();
    events.add(new Event(secondAt(0), () -> read(Moment.WARM)));
    events.add(new Event(secondAt(1), () -> read(Moment.END)));
    if (load.cut != null) {
      Instruction cut = Instruction.cut("bench", rule(load.cut));
      events.add(new Event(secondAt(load.cutAt), () -> read(Moment.BEFORE_CUT)));
      events.add(new Event(secondAt(load.cutAt), () -> recorder.order(cut)));
    }
    LocalCluster cluster = local;
    if (load.kill != null && cluster != null) {
      int node = load.kill;
      double second = secondAt(load.killAt);
      events.add(new Event(second, () -> cluster.kill(node)));
      if (load.restartAfterSeconds != null) {
        events.add(new Event(second + load.restartAfterSeconds, () -> cluster.restart(node)));
      }
    }
    events.sort(Comparator.comparingDouble(Event::second));
    return events;
  }

  private Rule rule(LoadOptions.Cut cut) {
    return switch (cut) {
      case WEEKLY -> Rule.oldAndInnocent(7);
      case NAMES -> Rule.endsAt(workload, Naming.ACCOUNT);
    };
  }

  private double secondAt(double share) {
    return load.warmUpSeconds + share * load.durationSeconds;
  }

  private void read(Moment moment) {
    if (local != null) {
      meters.put(moment, Meter.read(local));
    }
  }
}
