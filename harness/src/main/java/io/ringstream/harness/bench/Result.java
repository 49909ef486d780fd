package io.ringstream.harness.bench;

import static io.ringstream.harness.bench.Figures.ratio;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import io.ringstream.api.Status;
import io.ringstream.harness.bench.Trial.Moment;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.history.History;
import io.ringstream.harness.oracle.Oracle;
import io.ringstream.harness.oracle.Verdict;
import io.ringstream.harness.workload.Lines;
import io.ringstream.harness.workload.Workload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The verdict on a trial, and its figures. */
final class Result {
  private static final long FRESH_MILLIS = 2_000;

  record Run(
      Offer offer,
      History history,
      long startNanos,
      StatusSampler pulse,
      Flows flows,
      Optional<Loss> loss,
      Optional<IndexCost> indexCost) {}

  /**
   * The CPU over all nodes that the index took.
   *
   * @param threadNanos of its own threads, from the start until it rested
   * @param leftNanos of all threads, for the work that was left when the measured time ended
   */
  record IndexCost(long threadNanos, long leftNanos) {}

  private final Run run;
  private final Offer offer;
  private final LoadOptions load;
  private final Map<Moment, Meter> meters;
  private final Map<String, Object> findings;
  private final long warmNanos;
  private final long endNanos;
  private final ClientStats whole;
  private final ClientStats measured;
  private final Verdict verdict;
  private final List<String> mishaps = new ArrayList<>();

  /** {@code findings} are figures that the trial took by itself. */
  Result(
      Run run,
      Map<Moment, Meter> meters,
      Map<String, Object> findings,
      @Nullable LocalCluster local) {
    this.run = run;
    this.offer = run.offer();
    this.load = offer.load();
    this.meters = meters;
    this.findings = findings;
    this.warmNanos = run.startNanos() + SECONDS.toNanos(load.warmUpSeconds);
    long lastNanos =
        run.history().exchanges().mapToLong(Exchange::receivedNanos).max().orElseThrow();
    this.whole = ClientStats.of(run.history(), run.startNanos(), lastNanos + 1);
    this.endNanos = warmNanos + SECONDS.toNanos(load.durationSeconds);
    this.measured = whole.during(warmNanos, endNanos);
    this.verdict = Oracle.judge(offer.workload(), run.history());
    run.history().orderings().stream()
        .filter(
            it -> it.exchanges().getLast().reply().json().path("state").asText().equals("failed"))
        .map(History.Ordering::instruction)
        .distinct()
        .forEach(job -> mishaps.add(job + " failed."));
    if (local != null) {
      local.crashed().forEach(node -> mishaps.add("Node " + node + " crashed."));
      if (meter(Moment.AFTER_AUDIT).peakResidentBytes() > local.spec().memoryBytes()) {
        mishaps.add("A node passed its memory cap.");
      }
    }
  }

  /** In words; empty if every promise was kept. */
  List<String> violations() {
    var all = new ArrayList<>(verdict.examples());
    all.addAll(mishaps);
    return all;
  }

  /** Whether the offered rate is a fresh rate. */
  boolean held() {
    long slowest = measured.sendToAnswerMillis(0.99);
    return violations().isEmpty()
        && linksShed() == 0
        && !measured.backlogGrew()
        && slowest <= FRESH_MILLIS;
  }

  long achievedRate() {
    return links(measured) / Math.max(1, load.durationSeconds);
  }

  Map<String, Object> figures() {
    var figures = new LinkedHashMap<String, Object>();
    figures.put("workload", offer.traffic());
    figures.put("seed", load.seed);
    figures.put("offered_links_per_s", offer.rate());
    figures.put("links_per_s", achievedRate());
    figures.put("held", held());
    figures.put("links", links(whole));
    figures.put("links_shed", linksShed());
    addWaits(figures);
    figures.putAll(measured.setbacks());
    List<Long> jobMillis = ClientStats.jobMillis(run.history());
    jobMillis.stream().max(Long::compare).ifPresent(millis -> figures.put("cut_ms", millis));
    figures.put("orders_done", jobMillis.size());
    figures.put("lag_links_max", run.pulse().greatestLagLinks(warmNanos, endNanos));
    figures.putAll(findings);
    run.loss().ifPresent(loss -> figures.put("after_loss", loss.figures(whole, offer.workload())));
    if (offer.rate() > 0) {
      run.flows().addFigures(achievedRate(), figures);
    }
    if (!meters.isEmpty() && offer.rate() > 0) {
      addCosts(figures);
    }
    figures.put("answers_checked", verdict.answersChecked());
    figures.put("violations", verdict.violations() + mishaps.size());
    return figures;
  }

  /** CSV, one row a second, the warm-up included. */
  String timeline() {
    String header =
        "second,links,send_to_answer_p50_ms,send_to_answer_max_ms,question_max_ms,lag_links,fresh_answers,"
            + String.join(",", measured.setbacks().keySet());
    return IntStream.range(0, load.warmUpSeconds + load.durationSeconds)
        .mapToObj(this::row)
        .collect(joining("\n", header + "\n", "\n"));
  }

  private String row(int index) {
    ClientStats second = whole.second(index);
    var cells = new ArrayList<>(List.of((long) index, links(second)));
    cells.addAll(List.of(second.sendToAnswerMillis(0.5), second.sendToAnswerMillis(1)));
    cells.add(second.questionMillis(1));
    cells.add(
        run.pulse()
            .lastBefore(run.startNanos() + SECONDS.toNanos(index + 1))
            .map(Status::lagLinks)
            .orElse(-1L));
    cells.add(second.freshAnswers());
    cells.addAll(second.setbacks().values());
    return cells.stream().map(Object::toString).collect(joining(","));
  }

  private void addWaits(Map<String, Object> figures) {
    figures.put("send_to_answer_p50_ms", measured.sendToAnswerMillis(0.5));
    figures.put("send_to_answer_p99_ms", measured.sendToAnswerMillis(0.99));
    figures.put("send_to_answer_max_ms", measured.sendToAnswerMillis(1));
    ClientStats cold = whole.during(run.startNanos(), warmNanos);
    figures.put("cold_send_to_answer_max_ms", cold.sendToAnswerMillis(1));
    figures.put("ack_p99_ms", measured.sendToAckMillis(0.99));
    figures.put("longest_batch_wait_ms", whole.after(warmNanos).longestBatchWaitMillis());
    figures.put("question_p99_ms", measured.questionMillis(0.99));
    figures.put("longest_without_ack_ms", measured.longestWithoutAckMillis());
    figures.put("longest_without_fresh_answer_ms", measured.longestWithoutFreshAnswerMillis());
    figures.put("backlog_drained_ms", whole.lastAckMillisAfter(endNanos));
    figures.put("backlog_grew", measured.backlogGrew());
  }

  private void addCosts(Map<String, Object> figures) {
    Meter first = meter(Moment.WARM);
    Meter last = meter(Moment.END);
    long links = links(whole.during(first.nanos(), last.nanos()));
    long cpuNanos = last.cpuNanos() - first.cpuNanos();
    figures.put("cpu_ns_per_link", Math.round(ratio(cpuNanos, links)));
    run.indexCost().ifPresent(cost -> addIndexCost(cost, ratio(cpuNanos, links), figures));
    figures.put("cores_used", ratio(cpuNanos, last.nanos() - first.nanos()));
    figures.put("peak_memory_mib", meter(Moment.AFTER_AUDIT).peakResidentBytes() >> 20);

    // Between a cut and its purge, the disks hold links that no longer count.
    Meter disks = meters.getOrDefault(Moment.BEFORE_CUT, meter(Moment.AFTER_AUDIT));
    long stored = load.historyLinks + links(whole.during(run.startNanos(), disks.nanos()));
    figures.put("disk_bytes_per_link", ratio(disks.diskBytes(), stored));
    figures.put("segment_bytes_per_link", ratio(disks.segmentBytes(), stored));

    // What the nodes send each other is about the first of these less the second.
    long loopbackBytes = last.loopbackBytes() - first.loopbackBytes();
    figures.put("loopback_bytes_per_link", ratio(loopbackBytes, links));
    figures.put("request_bytes_per_link", requestBytesPerLink());
  }

  /** What was left is the backlog of all links, those of the history and the warm-up included. */
  private void addIndexCost(IndexCost cost, double nanosPerLink, Map<String, Object> figures) {
    long allLinks = load.historyLinks + links(whole);
    figures.put(
        "cpu_ns_per_link_until_rest", Math.round(nanosPerLink + ratio(cost.leftNanos(), allLinks)));
    figures.put("index_ns_per_link", Math.round(ratio(cost.threadNanos(), allLinks)));
  }

  private double requestBytesPerLink() {
    Workload workload = offer.workload();
    int samples = 100;
    long bytes =
        IntStream.range(0, samples)
            .mapToObj(i -> workload.batch((int) ((long) i * workload.batches() / samples)))
            .mapToLong(batch -> Lines.of(workload, batch).remaining())
            .sum();
    return ratio(bytes, (long) samples * workload.linksPerBatch());
  }

  /** The links that were due after the warm-up, and too late to be worth sending. */
  private long linksShed() {
    if (offer.rate() == 0) {
      return 0;
    }
    Workload workload = offer.workload();
    long warmBatches =
        (load.historyLinks + offer.rate() * load.warmUpSeconds) / workload.linksPerBatch();
    long sent =
        run.history().sendings().stream()
            .filter(sending -> !sending.repeat() && sending.batch() >= warmBatches)
            .count();
    return (workload.batches() - warmBatches - sent) * workload.linksPerBatch();
  }

  private long links(ClientStats experience) {
    return experience.batchesAcknowledged() * offer.workload().linksPerBatch();
  }

  private Meter meter(Moment moment) {
    return requireNonNull(meters.get(moment));
  }
}
