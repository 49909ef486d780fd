package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Alert;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.Freshness;
import io.ringstream.api.Watch;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import io.ringstream.simulation.EventCounts.Event;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** The clients that set watches and read alerts. */
final class Watchers {
  private final World world;
  private final Fleet fleet;
  private final Oracle oracle;
  private final Map<String, Watch.Definition> watches = new TreeMap<>();
  private final TreeMap<Long, Alert> alerts = new TreeMap<>();
  private final Map<String, Watch.Definition> shortLived = new TreeMap<>();
  private int unconfirmed;

  Watchers(World world, Fleet fleet, Oracle oracle) {
    this.world = world;
    this.fleet = fleet;
    this.oracle = oracle;
  }

  /** Half of all runs have no watches, and so show cuts that wait for none. */
  void start() {
    if (world.chance(0.5)) {
      persist(
          node -> node.watches().setPrefixes(List.of(WebhookReceiver.URL), Author.cluster("admin")),
          () -> world.repeat(3 * SECOND, fleet::isStormy, this::setOne));
      world.repeat(4 * SECOND, fleet::isStormy, this::setAndTakeAway);
      world.repeat(SECOND, fleet::isStormy, () -> read(world.between(0, alerts.size()), _ -> {}));
    }
  }

  /**
   * Reads on, and says whether every name that matches now has an alert for this match, and whether
   * the webhooks have had them all. Call it only when the graph no longer changes.
   */
  void review(Consumer<Boolean> verdict) {
    boolean allConfirmed = unconfirmed == 0;
    read(
        alerts.size(),
        complete ->
            verdict.accept(
                complete
                    && allConfirmed
                    && watches.keySet().stream().allMatch(this::hasAllAlerts)
                    && alerts.values().stream().allMatch(this::wasPostedIfWanted)));
  }

  void judge(List<AuditEntry> auditLog) {
    judgeSwitches(auditLog);
    var previous = new HashMap<List<String>, Alert>();
    for (Alert alert : alerts.values()) {
      Watch.Definition watch = watches.getOrDefault(alert.watch(), shortLived.get(alert.watch()));
      Set<String> group = oracle.at(alert.watermark()).groupOf(alert.a());
      assertThat(watch.a()).contains(alert.a());
      if (watch.b() == null) {
        assertThat(alert.b()).isNull();
        assertThat(matches(watch, alert.a(), alert.watermark()))
            .as("a link for %s", alert)
            .isTrue();
      } else {
        assertThat(watch.b()).contains(alert.b());
        assertThat(group).as("the group of %s", alert).contains(alert.b());
      }
      Alert earlier = previous.put(List.of(alert.watch(), alert.a()), alert);
      if (earlier != null && watches.containsKey(alert.watch())) {
        world.happened(Event.ALERT_RAISED_AGAIN, alert);
        assertThat(oracle.jobWatermarks())
            .as("an order that ended %s before %s", earlier, alert)
            .anyMatch(
                at ->
                    at > earlier.watermark()
                        && at <= alert.watermark()
                        && !matches(watch, alert.a(), at));
      }
    }
    fleet
        .webhooks()
        .received()
        .forEach(alert -> assertThat(alerts.get(alert.number())).isEqualTo(alert));
  }

  /**
   * No job may end a match that has had no alert, however briefly it lasted. The audit log says
   * which watches were set before each job took effect.
   */
  private void judgeSwitches(List<AuditEntry> auditLog) {
    var inForce = new TreeSet<String>();
    Iterator<Long> switches = oracle.jobWatermarks().iterator();
    for (AuditEntry entry : auditLog) {
      assertThat(entry.action()).as("%s", entry).isNotEqualTo("watches.unchecked");
      if (entry.action().equals("watch.set") && watches.containsKey(entry.subject())) {
        inForce.add(entry.subject());
      } else if (entry.action().endsWith(".done")) {
        long watermark = switches.next();
        assertThat(entry.detail() + ",").startsWith("at watermark " + watermark + ",");
        inForce.forEach(id -> requireAlertsBefore(id, watermark));
      }
    }
  }

  private void requireAlertsBefore(String id, long switchWatermark) {
    Watch.Definition watch = watches.get(id);
    for (String name : watch.a()) {
      if (matches(watch, name, switchWatermark - 1) && !matches(watch, name, switchWatermark)) {
        world.happened(Event.MATCH_ENDED_BY_JOB, name);
        assertThat(hasAlertForItsMatch(id, name, switchWatermark - 1))
            .as("%s has alerted in %s before a job ends its match at %d", name, id, switchWatermark)
            .isTrue();
      }
    }
  }

  /** Whether the name has alerted since it last began to match, as seen from that watermark. */
  private boolean hasAlertForItsMatch(String id, String name, long watermark) {
    long since =
        oracle.jobWatermarks().stream()
            .filter(at -> at <= watermark && !matches(watches.get(id), name, at))
            .reduce(0L, Math::max);
    return alerts.values().stream()
        .filter(alert -> alert.watch().equals(id) && alert.a().equals(name))
        .anyMatch(alert -> alert.watermark() >= since && alert.watermark() <= watermark);
  }

  /** A new watch, or one of the earlier ones again, which must change nothing. */
  private void setOne() {
    String id = "watch-" + world.between(0, 3);
    Watch.Definition watch =
        watches.computeIfAbsent(
            id,
            _ ->
                new Watch.Definition(
                    names(12),
                    world.chance(0.7) ? names(3) : null,
                    world.chance(0.5) ? WebhookReceiver.URL : null,
                    null,
                    null));
    persist(node -> node.watches().put(id, watch, Author.cluster("analyst")), () -> {});
  }

  /**
   * Sets a watch, learns a watermark at which it is in force, and at once empties or removes it.
   */
  private void setAndTakeAway() {
    String id = "short-lived-" + shortLived.size();
    var watch = Watch.Definition.of(names(12), world.chance(0.5) ? names(3) : null);
    var emptied = Watch.Definition.of(List.of("never-seen"), watch.b());
    boolean removes = world.chance(0.5);
    shortLived.put(id, watch);
    Runnable takeAway =
        () ->
            persist(
                node ->
                    (removes
                            ? node.watches().delete(id, false, Author.cluster("analyst"))
                            : node.watches().put(id, emptied, Author.cluster("analyst")))
                        .thenApply(_ -> true),
                () -> {});
    persist(
        node -> node.watches().put(id, watch, Author.cluster("analyst")),
        () ->
            fleet.ask(
                node -> node.questions().summary(Freshness.FRESH),
                summary -> {
                  oracle.answered(summary.watermark());
                  oracle.judgeLater(() -> requireAlertsOfShortLived(id, summary.watermark()));
                  takeAway.run();
                },
                _ -> takeAway.run()));
  }

  private void requireAlertsOfShortLived(String id, long watermark) {
    Watch.Definition watch = shortLived.get(id);
    for (String name : watch.a()) {
      if (matches(watch, name, watermark)) {
        world.happened(Event.MATCH_BEFORE_REMOVAL, name);
        assertThat(alerts.values())
            .as("an alert of %s, which matched in %s at %d", name, id, watermark)
            .anyMatch(alert -> alert.watch().equals(id) && alert.a().equals(name));
      }
    }
  }

  private List<String> names(int most) {
    return Stream.generate(() -> Sensors.entity(world.between(0, fleet.shape().entities())))
        .limit(world.between(1, most))
        .toList();
  }

  private <T> void persist(Function<ClusterApi, CompletableFuture<T>> request, Runnable confirmed) {
    unconfirmed++;
    fleet.ask(
        request,
        _ -> {
          unconfirmed--;
          confirmed.run();
        },
        refusal -> {
          assertThat(refusal.code().isTemporary()).as("%s is temporary", refusal).isTrue();
          world.after(
              world.around(300 * MILLI),
              () -> {
                unconfirmed--;
                persist(request, confirmed);
              });
        });
  }

  private void read(long after, Consumer<Boolean> complete) {
    int seenBefore = alerts.size();
    fleet.ask(
        node -> node.watches().alerts(after, 1_000),
        page -> {
          assertThat(page.newest()).as("the newest alert").isGreaterThanOrEqualTo(seenBefore);
          long expected = after;
          for (Alert alert : page.alerts()) {
            assertThat(alert.number()).isEqualTo(++expected);
            hear(alert);
          }
          complete.accept(expected == page.newest());
        },
        _ -> complete.accept(false));
  }

  private void hear(Alert alert) {
    oracle.saw(alert.watermark());
    Alert known = alerts.putIfAbsent(alert.number(), alert);
    if (known == null) {
      world.happened(Event.ALERT_RAISED, alert);
    } else {
      assertThat(alert).isEqualTo(known);
    }
  }

  private boolean hasAllAlerts(String id) {
    Watch.Definition watch = watches.get(id);
    return watch.a().stream()
        .filter(name -> matches(watch, name, oracle.highestSeen()))
        .allMatch(name -> hasAlertForItsMatch(id, name, oracle.highestSeen()));
  }

  private boolean wasPostedIfWanted(Alert alert) {
    return shortLived.containsKey(alert.watch())
        || watches.get(alert.watch()).webhook() == null
        || fleet.webhooks().accepted().contains(alert);
  }

  private boolean matches(Watch.Definition watch, String name, long watermark) {
    Set<String> group = oracle.at(watermark).groupOf(name);
    return watch.b() == null
        ? oracle.at(watermark).names(name)
        : watch.b().stream().anyMatch(group::contains);
  }
}
