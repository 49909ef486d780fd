package io.ringstream.harness.bench;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.api.Status;
import io.ringstream.api.View;
import io.ringstream.api.Watch;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.history.History;
import io.ringstream.harness.history.Question;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.recorder.Absence;
import io.ringstream.harness.recorder.Recorder;
import io.ringstream.harness.recorder.Routine;
import io.ringstream.harness.team.Coordinator;
import io.ringstream.harness.team.Report;
import io.ringstream.harness.team.Worker;
import io.ringstream.harness.workload.ViewRule;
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
  /** When the machine's counters are read. */
  enum Moment {
    WARM,
    BEFORE_CUT,
    END,
    AFTER_AUDIT
  }

  private record Event(double second, Runnable action) {}

  private final LoadOptions load;
  private final Offer offer;
  private final Coordinator coordinator;
  private final Client client;
  private final @Nullable LocalCluster local;
  private final @Nullable Bottleneck bottleneck;
  private final Map<Moment, Meter> meters = new EnumMap<>(Moment.class);
  private final Map<Moment, Flows.Mark> marks = new EnumMap<>(Moment.class);
  private final Map<String, Object> findings = new LinkedHashMap<>();
  private CompletableFuture<List<Map<String, Object>>> cuts =
      CompletableFuture.completedFuture(List.of());
  private final List<Outage.Done> outages = new ArrayList<>();
  private Optional<Loss> kill = Optional.empty();
  private long indexCpuNanosAtEnd;
  private Optional<Result.IndexCost> indexCost = Optional.empty();

  Trial(Offer offer, Coordinator coordinator, TrialCluster trialCluster) {
    this.offer = offer;
    this.load = offer.load();
    this.coordinator = coordinator;
    this.client = trialCluster.client();
    this.local = trialCluster.local();
    this.bottleneck = trialCluster.bottleneck();
  }

  /** A worker's part in the trial that its coordinator runs. */
  static void assist(Offer offer, Worker worker, Client client) {
    try (Recorder recorder = offer.recorder(client)) {
      worker.meet();
      offer.sendHistory(recorder);
      worker.meet();
      worker.meet();
      offer.startTheRest(recorder);
      worker.handIn(new Report(recorder.stop().sendings(), recorder.connectionsLost()));
    }
  }

  Result run() {
    if (client.summary().links() > 0) {
      throw new IllegalStateException("The oracle must know every link: use a new cluster.");
    }
    var routine = new Routine();
    try (Recorder recorder = offer.recorder(client);
        var pulse = new StatusSampler(recorder);
        var quiet = new QuietProducer(client)) {
      if (load.jobPauseSeconds != null) {
        recorder.hireOperator(routine, Duration.ofSeconds(load.jobPauseSeconds));
      }
      loadHistory(recorder);
      ViewRule.twentieths(load.views).forEach(view -> client.send(view.creation()).as(View.class));
      if (load.watchedNames > 0) {
        var lists =
            Lists.partition(
                AlertDelays.watch(offer.workload(), (int) load.watchedNames).a(), Watch.MAX_NAMES);
        for (int i = 0; i < lists.size(); i++) {
          recorder.watch("feed-" + i, Watch.Definition.of(lists.get(i), null));
        }
      }
      recorder.hireAnalysts(load.analysts);
      long startNanos = offerTheRest(recorder);
      History history = finish(recorder, routine);
      if (local != null && load.untilRest) {
        awaitIndex(new IndexWork(local));
      }
      long warmNanos = startNanos + SECONDS.toNanos(load.warmUpSeconds);
      long endNanos = warmNanos + SECONDS.toNanos(load.durationSeconds);
      findings.put("quiet_producer_wait_max_ms", quiet.longestWaitMillis(warmNanos, endNanos));
      if (load.watchedNames > 0) {
        AlertDelays.addFigures(offer.workload(), history, warmNanos, findings);
      }
      if (!outages.isEmpty()) {
        findings.put("outages", Outage.figures(outages, history, endNanos));
      }
      List<Absence> absences = recorder.absences();
      findings.put("nodes_set_aside", absences.size());
      Flows flows =
          Flows.between(
              requireNonNull(marks.get(Moment.WARM)), requireNonNull(marks.get(Moment.END)));
      Optional<Loss> loss = kill.or(() -> longestOf(absences, startNanos, pulse));
      return new Result(
          new Result.Run(offer, history, startNanos, pulse, flows, loss, indexCost),
          meters,
          findings,
          local);
    }
  }

  private void loadHistory(Recorder recorder) {
    coordinator.meet();
    long startNanos = System.nanoTime();
    offer.sendHistory(recorder);
    coordinator.meet();
    if (load.historyLinks > 0) {
      long savedMillis = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      System.out.printf("Loaded %,d links in %d s.%n", load.historyLinks, savedMillis / 1_000);
      Reply summary = recorder.ask(Question.summary(Freshness.FRESH));
      long freshMillis = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      System.out.printf("After %d s the summary is %s%n", freshMillis / 1_000, summary);
      findings.put("history_seconds", Figures.ratio(freshMillis, 1_000));
      findings.put("history_links_per_s", load.historyLinks * 1_000 / freshMillis);
      findings.put("history_entities", summary.json().path("entities").asLong());
    }
  }

  private History finish(Recorder recorder, Routine routine) {
    List<Report> reports = coordinator.reports();
    if (load.jobPauseSeconds != null) {
      recorder.dismissOperator();
      recorder.awaitSent(1);
      recorder.job(routine.nextCut());
    }
    for (ViewRule view : ViewRule.twentieths(load.views)) {
      recorder.ask(Question.summary(Freshness.FRESH).about(view)).as(Answer.Summary.class);
    }
    History own = recorder.finish();
    read(Moment.AFTER_AUDIT);
    if (load.connections(offer.traffic()) > 0) {
      long lostByOthers = reports.stream().mapToLong(Report::connectionsLost).sum();
      findings.put("connections", load.connections(offer.traffic()));
      findings.put("connections_lost", recorder.connectionsLost() + lostByOthers);
    }
    return own.plus(reports.stream().flatMap(report -> report.sendings().stream()));
  }

  /** Goes through the warm-up and the measured time, and returns when the former began. */
  private long offerTheRest(Recorder recorder) {
    coordinator.meet();
    long startNanos = System.nanoTime();
    offer.startTheRest(recorder);
    for (Event event : events(recorder)) {
      long dueNanos = startNanos + (long) (event.second() * 1e9);
      Await.sleep(Duration.ofNanos(Math.max(0, dueNanos - System.nanoTime())));
      event.action().run();
    }
    if (load.views > 0) {
      findings.put(
          "view_lag_links_at_end",
          client.status().views().stream().mapToLong(Status.ViewHealth::lagLinks).max().orElse(0));
    }
    if (!cuts.join().isEmpty()) {
      findings.put("cuts", cuts.join());
    }
    return startNanos;
  }

  private List<Event> events(Recorder recorder) {
    var events = new ArrayList<Event>();
    Bottleneck narrows = bottleneck;
    if (narrows != null) {
      double second = secondAt(0) - Bottleneck.GAUGING.toSeconds();
      events.add(new Event(second, () -> findings.put("narrowed", narrows.impose(client))));
      events.add(new Event(secondAt(1), narrows::lift));
    }
    events.add(new Event(secondAt(0), () -> read(Moment.WARM)));
    events.add(new Event(secondAt(1), () -> read(Moment.END)));
    if (local != null && load.untilRest) {
      var index = new IndexWork(local);
      events.add(new Event(secondAt(1), () -> noteIndexAtEnd(index)));
    }
    if (!load.cuts.isEmpty()) {
      events.add(new Event(secondAt(load.cutAt), () -> startCuts(recorder)));
    }
    LocalCluster cluster = local;
    Victim victim = load.kill;
    if (victim != null && cluster != null) {
      double second = secondAt(load.killAt);
      events.add(new Event(second, () -> kill(victim, cluster)));
      if (load.restartAfterSeconds != null) {
        Duration absence = Duration.ofSeconds(load.restartAfterSeconds);
        events.add(new Event(second + absence.toSeconds(), () -> restart(absence, cluster)));
      }
    }
    for (int i = 0; cluster != null && i < load.outages.size(); i++) {
      Outage outage = load.outages.get(i);
      double second = secondAt((double) i / load.outages.size());
      events.add(new Event(second, () -> outages.add(outage.carryOut(cluster, client))));
    }
    events.sort(Comparator.comparingDouble(Event::second));
    return events;
  }

  private void noteIndexAtEnd(IndexWork index) {
    indexCpuNanosAtEnd = index.threadCpuNanos();
    findings.put("index_lag_links_at_end", index.lagLinks());
  }

  /** During the audit only the index's own thread counts, since the others answer the audit. */
  private void awaitIndex(IndexWork index) {
    long duringAuditNanos = index.threadCpuNanos() - indexCpuNanosAtEnd;
    long leftNanos = duringAuditNanos + index.awaitRest();
    indexCost = Optional.of(new Result.IndexCost(index.threadCpuNanos(), leftNanos));
  }

  private void startCuts(Recorder recorder) {
    read(Moment.BEFORE_CUT);
    cuts =
        CompletableFuture.supplyAsync(
            () -> new Cuts(recorder, client, local).carryOut(load.cuts, offer.rate() == 0),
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

  /** A kill that had to wait for its victim does not shorten the absence. */
  private void restart(Duration absence, LocalCluster cluster) {
    Loss loss = kill.orElseThrow();
    Await.sleep(absence.minusNanos(System.nanoTime() - loss.nanos()));
    cluster.restart(loss.node());
  }

  /** Where someone else does the killing, the clients can tell only who fell silent, and when. */
  private Optional<Loss> longestOf(List<Absence> absences, long startNanos, StatusSampler pulse) {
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
    marks.put(moment, Flows.Mark.read(client));
  }
}
