package io.ringstream.harness.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.ringstream.api.Freshness;
import io.ringstream.api.Status;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.history.History;
import io.ringstream.harness.history.Question;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.recorder.Absence;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.recorder.Recorder;
import io.ringstream.harness.recorder.Routine;
import io.ringstream.harness.workload.Traffic;
import io.ringstream.harness.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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
  private final Client client;
  private final @Nullable LocalCluster local;
  private final Map<Moment, Meter> meters = new EnumMap<>(Moment.class);
  private final Map<String, Object> findings = new LinkedHashMap<>();
  private CompletableFuture<List<Map<String, Object>>> cuts =
      CompletableFuture.completedFuture(List.of());
  private Optional<Loss> kill = Optional.empty();

  /** {@code local} is null for a cluster that someone else runs. */
  Trial(LoadOptions load, Traffic traffic, long rate, Client client, @Nullable LocalCluster local) {
    this.load = load;
    this.traffic = traffic;
    this.rate = rate;
    this.workload =
        traffic.of(
            load.seed, load.historyLinks + rate * (load.warmUpSeconds + load.durationSeconds));
    this.client = client;
    this.local = local;
  }

  Result run() {
    if (client.summary().links() > 0) {
      throw new IllegalStateException("The oracle must know every link: use a new cluster.");
    }
    var routine = new Routine();
    try (var recorder = new Recorder(client, workload, load.habits());
        var pulse = new Pulse(recorder)) {
      if (load.orderPauseSeconds != null) {
        recorder.hireOperator(routine, Duration.ofSeconds(load.orderPauseSeconds));
      }
      loadHistory(recorder);
      recorder.hireAnalysts(load.analysts);
      long startNanos = offer(recorder);
      if (load.orderPauseSeconds != null) {
        recorder.dismissOperator();
        recorder.awaitSent(1);
        recorder.order(routine.nextCut());
      }
      History history = recorder.finish();
      read(Moment.AFTER_AUDIT);
      List<Absence> absences = recorder.absences();
      findings.put("nodes_set_aside", absences.size());
      Optional<Loss> loss = kill.or(() -> longestOf(absences, startNanos, pulse));
      var run = new Result.Run(load, traffic, rate, workload, history, startNanos, pulse, loss);
      return new Result(run, meters, findings, local);
    }
  }

  private void loadHistory(Recorder recorder) {
    if (load.historyLinks == 0) {
      return;
    }
    long startNanos = System.nanoTime();
    double share = (double) load.historyLinks / workload.linksPerBatch() / workload.batches();
    share = rate == 0 ? 1 : share;
    recorder.sendUpTo(share, Pace.flood().withoutProbes());
    recorder.awaitSent(share);
    long savedMillis = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    recorder.ask(Question.summary(Freshness.FRESH));
    long freshMillis = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    findings.put("history_seconds", Result.ratio(freshMillis, 1_000));
    findings.put("history_links_per_s", load.historyLinks * 1_000 / freshMillis);
    System.out.printf(
        "Loaded %,d links in %d s. The ring had them %d ms later.%n",
        load.historyLinks, savedMillis / 1_000, freshMillis - savedMillis);
  }

  /** Goes through the warm-up and the measured time, and returns when the former began. */
  private long offer(Recorder recorder) {
    long startNanos = System.nanoTime();
    if (rate > 0) {
      Pace pace = Pace.of(rate).onConnections(load.connections(traffic));
      recorder.sendUpTo(1, pace.sheddingAfter(MAX_DELAY));
    }
    for (Event event : events(recorder)) {
      long dueNanos = startNanos + (long) (event.second() * 1e9);
      Await.sleep(Duration.ofNanos(Math.max(0, dueNanos - System.nanoTime())));
      event.action().run();
    }
    if (!cuts.join().isEmpty()) {
      findings.put("cuts", cuts.join());
    }
    return startNanos;
  }

  private List<Event> events(Recorder recorder) {
    var events = new ArrayList<Event>();
    events.add(new Event(secondAt(0), () -> read(Moment.WARM)));
    events.add(new Event(secondAt(1), () -> read(Moment.END)));
    if (!load.cuts.isEmpty()) {
      events.add(new Event(secondAt(load.cutAt), () -> startCuts(recorder)));
    }
    LocalCluster cluster = local;
    Victim victim = load.kill;
    if (victim != null && cluster != null) {
      double second = secondAt(load.killAt);
      events.add(new Event(second, () -> kill(victim, cluster)));
      if (load.restartAfterSeconds != null) {
        Runnable restart = () -> cluster.restart(kill.orElseThrow().node());
        events.add(new Event(second + load.restartAfterSeconds, restart));
      }
    }
    events.sort(Comparator.comparingDouble(Event::second));
    return events;
  }

  private void startCuts(Recorder recorder) {
    read(Moment.BEFORE_CUT);
    cuts =
        CompletableFuture.supplyAsync(
            () -> new Cuts(recorder, client, local).carryOut(load.cuts, rate == 0),
            Thread::startVirtualThread);
  }

  private void kill(Victim victim, LocalCluster cluster) {
    Status status =
        Await.until("a node in the role to kill", client::status, it -> victim.in(it).isPresent());
    var loss = new Loss(victim.in(status).orElseThrow(), System.nanoTime(), status);
    cluster.kill(loss.node());
    kill = Optional.of(loss);
    System.out.println("Killed " + loss + ".");
  }

  /** Where someone else does the killing, the clients can tell only who fell silent, and when. */
  private Optional<Loss> longestOf(List<Absence> absences, long startNanos, Pulse pulse) {
    return absences.stream()
        .filter(absence -> absence.fromNanos() - startNanos > SECONDS.toNanos(load.warmUpSeconds))
        .max(Comparator.comparingLong(Absence::nanos))
        .flatMap(
            absence ->
                pulse
                    .lastBefore(absence.fromNanos())
                    .map(status -> new Loss(absence.node(), absence.fromNanos(), status)));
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
