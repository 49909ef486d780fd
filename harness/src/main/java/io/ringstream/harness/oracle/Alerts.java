package io.ringstream.harness.oracle;

import static io.ringstream.harness.oracle.Promise.ALERTS_ARE_NOT_LOST;
import static io.ringstream.harness.oracle.Promise.ALERTS_ARE_NOT_REPEATED;
import static io.ringstream.harness.oracle.Promise.ALERTS_ARE_TRUE;
import static io.ringstream.harness.oracle.Promise.ALERTS_KEEP_THEIR_NUMBERS;
import static io.ringstream.harness.oracle.Promise.ALERTS_SHOW_REAL_LINKS;

import io.ringstream.api.Alert;
import io.ringstream.api.Job.Kind;
import io.ringstream.api.Link;
import io.ringstream.api.Watch;
import io.ringstream.harness.history.Alerting;
import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.workload.Workload;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Judges the alerts. Whatever needs the true graph waits as a step until the graph, which only
 * moves forward, has reached the step's watermark.
 */
final class Alerts {
  private static final long FIRST = -1;
  private static final long LAST = Long.MAX_VALUE;

  private final Workload workload;
  private final Alerting history;
  private final Verdict verdict;
  private final Map<String, Watched> watches = new TreeMap<>();
  private final TreeMap<Long, Alert> byNumber = new TreeMap<>();
  private final List<Copy> copies = new ArrayList<>();
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(Comparator.comparingLong(Step::watermark).thenComparingLong(Step::rank));

  /** The names that have alerted, as far as the steps have come, and have matched ever since. */
  private final Set<List<String>> standing = new HashSet<>();

  /** An alert as one request got it. */
  private record Copy(Alert alert, long askedNanos) {}

  private record Watched(Set<String> a, Set<String> b, long acceptedNanos) {}

  /**
   * At one watermark, a job's effect comes first, and then the alerts by their numbers, and then
   * the demand for those that are missing.
   */
  private record Step(long watermark, long rank, Consumer<Groups> check) {}

  Alerts(Workload workload, Alerting history, SeenWatermarks seen, Verdict verdict) {
    this.workload = workload;
    this.history = history;
    this.verdict = verdict;
    history.settings().forEach(this::accept);
    var newest = new SeenWatermarks();
    history.readings().stream()
        .sorted(Comparator.comparingLong(reading -> reading.exchange().sentNanos()))
        .forEach(
            reading ->
                new Replies(verdict)
                    .read(reading.exchange(), Alert.Page.class, "alerts", false)
                    .ifPresent(page -> accept(reading, page, newest, seen)));
  }

  /** Lays out the steps. Call it before the graph moves. */
  void prepare(Jobs jobs) {
    if (watches.isEmpty() && byNumber.isEmpty()) {
      return;
    }
    for (Alert alert : byNumber.values()) {
      steps.add(new Step(alert.watermark(), alert.number(), groups -> check(alert, groups)));
    }
    for (Effect effect : jobs.effects()) {
      steps.add(new Step(effect.watermark(), 0, this::forgetWhatHasEnded));
      if (history.isComplete()) {
        requireAllBefore(effect, jobs.placedNanos(effect.instruction()));
      }
    }
    if (history.isComplete()) {
      steps.add(
          new Step(
              Long.MAX_VALUE,
              LAST,
              groups -> requireAll(matching(groups, Long.MAX_VALUE), "by the end")));
    }
  }

  /**
   * A link was stored at its alert's watermark, and outlasted every cut that was known to be done
   * when it was asked for. Paths are asked for only once the graph no longer changes.
   */
  void prepareEvidence(Jobs jobs, Evidence evidence, AlertEvidence judge) {
    long lastCut =
        jobs.effects().stream()
            .filter(effect -> effect.is(Kind.CUT))
            .mapToLong(Effect::watermark)
            .max()
            .orElse(-1);
    for (Copy copy : copies) {
      Alert alert = copy.alert();
      alert.evidence().forEach(evidence::cite);
      Link link = alert.link();
      List<Link> path = alert.path();
      if (link != null) {
        long cut = jobs.cutsSeenDone().highestBefore(copy.askedNanos());
        for (long watermark : List.of(alert.watermark(), Math.max(alert.watermark(), cut))) {
          steps.add(new Step(watermark, LAST, _ -> judge.checkLink(alert, link)));
        }
      } else if (path != null) {
        steps.add(new Step(Long.MAX_VALUE, LAST, _ -> judge.checkPath(alert, path)));
      } else if (alert.b() == null && history.isComplete()) {
        verdict.require(lastCut > alert.watermark(), ALERTS_SHOW_REAL_LINKS, alert, "has no link");
      }
    }
  }

  /**
   * Whatever matches in the last graph before a job has alerted by then. A tagging may take effect
   * without waiting for the watches, but only if it ends no match.
   */
  private void requireAllBefore(Effect effect, long placedNanos) {
    var due = new HashSet<List<String>>();
    steps.add(
        new Step(
            effect.watermark() - 1, LAST, groups -> due.addAll(matching(groups, placedNanos))));
    steps.add(
        new Step(
            effect.watermark(),
            FIRST,
            groups -> {
              if (effect.is(Kind.TAGGING)) {
                matching(groups, placedNanos).forEach(due::remove);
              }
              requireAll(due, "below " + effect.watermark());
            }));
  }

  /** Moves the graph on as far as the last step that is not beyond {@code watermark}. */
  void checkThrough(long watermark, Graph graph) {
    while (!steps.isEmpty() && steps.element().watermark() <= watermark) {
      Step step = steps.remove();
      graph.advanceTo(step.watermark());
      step.check().accept(graph.groups());
    }
  }

  private void accept(Alerting.Setting setting) {
    Watch.Definition watch = setting.watch();
    long acceptedNanos = Long.MAX_VALUE;
    for (Exchange exchange : setting.exchanges()) {
      if (new Replies(verdict).read(exchange, Watch.Saved.class, setting.id(), false).isPresent()) {
        acceptedNanos = exchange.receivedNanos();
      }
    }
    watches.merge(
        setting.id(),
        new Watched(
            Set.copyOf(watch.a()),
            watch.b() == null ? Set.of() : Set.copyOf(watch.b()),
            acceptedNanos),
        (one, other) -> one.acceptedNanos() <= other.acceptedNanos() ? one : other);
  }

  private void accept(
      Alerting.Reading reading, Alert.Page page, SeenWatermarks newest, SeenWatermarks seen) {
    Exchange exchange = reading.exchange();
    long known = newest.highestBefore(exchange.sentNanos());
    boolean hidesNone =
        page.newest() >= known && (!page.alerts().isEmpty() || page.newest() <= reading.after());
    verdict.require(hidesNone, ALERTS_KEEP_THEIR_NUMBERS, "with", known, "seen,", exchange);
    newest.add(exchange, page.newest());
    long expected = reading.after();
    for (Alert alert : page.alerts()) {
      Alert first = byNumber.computeIfAbsent(alert.number(), _ -> alert);
      verdict.require(
          alert.number() == ++expected, ALERTS_KEEP_THEIR_NUMBERS, "a gap before", alert);
      verdict.require(
          alert.withoutLink().equals(first.withoutLink()),
          ALERTS_KEEP_THEIR_NUMBERS,
          alert,
          "was",
          first);
      seen.add(exchange, alert.watermark());
      copies.add(new Copy(alert, exchange.sentNanos()));
    }
  }

  private void check(Alert alert, Groups groups) {
    Watched watch = watches.get(alert.watch());
    int a = workload.entity(alert.a());
    boolean holds =
        watch != null
            && watch.a().contains(alert.a())
            && (alert.b() == null
                ? watch.b().isEmpty() && groups.isNamed(a)
                : watch.b().contains(alert.b()) && groups.connected(a, workload.entity(alert.b())));
    verdict.require(holds, ALERTS_ARE_TRUE, alert);
    verdict.require(
        standing.add(List.of(alert.watch(), alert.a())), ALERTS_ARE_NOT_REPEATED, alert);
  }

  private void forgetWhatHasEnded(Groups groups) {
    standing.retainAll(new HashSet<>(matching(groups, Long.MAX_VALUE)));
  }

  /**
   * Each of these names has alerted since it last began to match. An earlier alert is not enough.
   */
  private void requireAll(Collection<List<String>> names, String when) {
    for (List<String> name : names) {
      verdict.require(
          standing.contains(name), ALERTS_ARE_NOT_LOST, name, "has no alert for its match", when);
    }
  }

  private List<List<String>> matching(Groups groups, long acceptedByNanos) {
    var found = new ArrayList<List<String>>();
    watches.forEach(
        (id, watch) -> {
          Set<Integer> targets =
              watch.b().stream()
                  .map(name -> groups.root(workload.entity(name)))
                  .collect(Collectors.toSet());
          for (String name : watch.a()) {
            int root = groups.root(workload.entity(name));
            if (watch.acceptedNanos() <= acceptedByNanos
                && (targets.isEmpty()
                    ? groups.isNamed(workload.entity(name))
                    : root != Groups.UNKNOWN && targets.contains(root))) {
              found.add(List.of(id, name));
            }
          }
        });
    return found;
  }
}
