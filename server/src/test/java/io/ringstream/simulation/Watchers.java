package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.ringstream.api.Alert;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.Code;
import io.ringstream.api.Freshness;
import io.ringstream.api.Link;
import io.ringstream.api.Watch;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import io.ringstream.simulation.EventCounts.Event;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The clients that set watches and read alerts. */
final class Watchers {
  private final World world;
  private final Fleet fleet;
  private final Oracle oracle;
  private final Map<String, Watch.Definition> watches = new TreeMap<>();
  private final TreeMap<Long, Alert> alerts = new TreeMap<>();
  private final Map<String, Watch.Definition> shortLived = new TreeMap<>();
  private final Set<List<Object>> judged = new HashSet<>();
  private final Map<String, Watch.Definition> onGroups = new TreeMap<>();

  /** For each of those, a watermark from which it was in force. */
  private final Map<String, Long> onGroupsFrom = new HashMap<>();

  private int unconfirmed;

  private WatchedView view;

  /** The watch in the view was in force between these watermarks. */
  private long viewWatchedFrom;

  private long viewWatchedUntil;

  /** What alerts once: a name, and a neighbour if the watch alerts for each. */
  private record Match(String name, String neighbor) {}

  Watchers(World world, Fleet fleet, Oracle oracle) {
    this.world = world;
    this.fleet = fleet;
    this.oracle = oracle;
  }

  /** Half of all runs have no watches, and so show cuts that wait for none. */
  void start() {
    if (world.hasIndicators()) {
      view = new WatchedView(world, fleet, oracle, "watched");
      persist(
          node -> node.views().create(view.id(), view.definition(), Author.cluster("analyst")),
          () -> {
            if (world.hasGroupWatches()) {
              watchGroups();
            }
            set("in-view", Watch.Definition.of(names(40), names(8)).inView(view.id()));
          });
    }
    if (world.hasIndicators() || world.chance(0.5)) {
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
                    && watches.keySet().stream()
                        .filter(id -> watches.get(id).view() == null)
                        .allMatch(id -> hasAllAlerts(id, oracle.highestSeen()))
                    && onGroups.keySet().stream()
                        .filter(id -> onGroups.get(id).view() == null)
                        .allMatch(id -> judgeOf(id).hasAllAlerts(oracle.highestSeen(), false))
                    && alerts.values().stream().allMatch(this::wasPostedIfWanted)));
  }

  /** Removes the watch in the view, which cannot be deleted before that. */
  void leaveTheView(Consumer<Boolean> met) {
    if (unconfirmed > 0) {
      met.accept(false);
      return;
    }
    fleet.ask(
        node -> node.views().delete(view.id(), Author.cluster("analyst")),
        left -> {
          throw new AssertionError("A watched view was deleted: " + left);
        },
        refusal -> {
          if (refusal.code() != Code.CONFLICT) {
            met.accept(false);
            return;
          }
          viewWatchedUntil = oracle.highestSeen();
          removeAll(
              Stream.concat(
                      onGroups.keySet().stream().filter(id -> onGroups.get(id).view() != null),
                      Stream.of("in-view"))
                  .iterator(),
              () ->
                  persist(
                      node -> node.views().delete(view.id(), Author.cluster("analyst")),
                      () -> met.accept(true)));
        });
  }

  private void removeAll(Iterator<String> ids, Runnable then) {
    String id = ids.next();
    persist(
        node -> node.watches().delete(id, false, Author.cluster("analyst")),
        ids.hasNext() ? () -> removeAll(ids, then) : then);
  }

  /** Sets a watch of each kind, in the main forest and in the view. */
  private void watchGroups() {
    for (String forest : Arrays.asList(null, view.id())) {
      String entity = Sensors.indicator(world.between(0, fleet.shape().entities()));
      for (Watch.Definition watch :
          List.of(
              Watch.Definition.ofGroup(entity, world.oneOf(List.of(0, 0, 3))).inView(forest),
              Watch.Definition.ofGroupsFrom(world.between(2, 6)).inView(forest))) {
        String id = "groups-" + onGroups.size();
        onGroups.put(id, watch);
        persist(
            node -> node.watches().put(id, watch, Author.cluster("analyst")),
            () -> learnWatermark(watermark -> onGroupsFrom.put(id, watermark)));
      }
    }
  }

  private void learnWatermark(Consumer<Long> fresh) {
    persist(
        node -> node.questions().summary(Freshness.FRESH),
        summary -> {
          oracle.answered(summary.watermark());
          fresh.accept(summary.watermark());
        });
  }

  private GroupWatchJudge judgeOf(String id) {
    Watch.Definition watch = onGroups.get(id);
    List<Alert> own = alerts.values().stream().filter(it -> it.watch().equals(id)).toList();
    return new GroupWatchJudge(
        world, oracle, id, watch, own, at -> graphOf(watch, at), switchesOf(watch));
  }

  void judge(List<AuditEntry> auditLog) {
    onGroups.forEach(
        (id, watch) -> {
          long until = watch.view() == null ? oracle.highestSeen() : viewWatchedUntil;
          judgeOf(id).judge(onGroupsFrom.get(id), until, auditLog);
          assertThat(watch.view() == null || judgeOf(id).hasAllAlerts(until, true))
              .as("all alerts of %s", id)
              .isTrue();
        });
    judgeSwitches(auditLog);
    if (view != null) {
      view.switches().stream()
          .filter(at -> at > viewWatchedFrom && at <= viewWatchedUntil)
          .forEach(at -> requireAlertsBefore("in-view", at));
      assertThat(hasAllAlerts("in-view", viewWatchedUntil)).as("all alerts in the view").isTrue();
    }
    var previous = new HashMap<List<Object>, Alert>();
    for (Alert alert : alerts.values()) {
      if (onGroups.containsKey(alert.watch())) {
        continue;
      }
      Watch.Definition watch = definitionOf(alert);
      Match match = matchOf(alert);
      if (watch.b() == null) {
        assertThat(alert.b() != null).isEqualTo(watch.eachNeighbor());
      } else {
        assertThat(coversAny(watch.b(), alert.b())).as("the target of %s", alert).isTrue();
        assertThat(graphOf(watch, alert.watermark()).groupOf(alert.a()))
            .as("the group of %s", alert)
            .contains(alert.b());
      }
      assertThat(matches(watch, alert.watermark())).as("the matches at %s", alert).contains(match);
      Alert earlier = previous.put(List.of(alert.watch(), match), alert);
      if (earlier != null && watches.containsKey(alert.watch())) {
        world.happened(Event.ALERT_RAISED_AGAIN, alert);
        assertThat(switchesOf(watch))
            .as("an order that ended %s before %s", earlier, alert)
            .anyMatch(
                at ->
                    at > earlier.watermark()
                        && at <= alert.watermark()
                        && !matches(watch, at).contains(match));
      }
    }
    watches
        .keySet()
        .forEach(id -> assertThat(alertsLeft(id)).as("alerts left for %s", id).isNotNegative());
    for (Alert posted : fleet.webhooks().received()) {
      assertThat(alerts.get(posted.number())).isEqualTo(posted.withoutLink());
      judgeLink(posted, posted.watermark());
    }
  }

  /** A link must show the match, and outlast the cuts up to that watermark. None needs a cut. */
  private void judgeLink(Alert alert, long readAfter) {
    Watch.Definition watch = definitionOf(alert);
    if (onGroups.containsKey(alert.watch()) || watch.b() != null) {
      assertThat(alert.link()).isNull();
      return;
    }
    LongFunction<List<Link>> showing =
        at ->
            oracle.at(at).links().stream()
                .filter(link -> matchesOf(watch, link).anyMatch(matchOf(alert)::equals))
                .map(link -> link.withTags(List.of()))
                .toList();
    if (alert.link() == null) {
      assertThat(showing.apply(Long.MAX_VALUE).containsAll(showing.apply(alert.watermark())))
          .as("%s has no link, though no cut dropped one", alert)
          .isFalse();
    } else {
      Link link = alert.link().withTags(List.of());
      assertThat(showing.apply(alert.watermark())).as("the links for %s", alert).contains(link);
      assertThat(showing.apply(Math.max(readAfter, alert.watermark())))
          .as("the links left for %s", alert)
          .contains(link);
    }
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
      if (entry.action().equals("watch.set")
          && watches.containsKey(entry.subject())
          && watches.get(entry.subject()).view() == null) {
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
    for (Match match :
        Sets.difference(matches(watch, switchWatermark - 1), matches(watch, switchWatermark))) {
      world.happened(Event.MATCH_ENDED_BY_JOB, match.name());
      assertThat(hasAlertForItsMatch(id, match, switchWatermark - 1))
          .as("%s has alerted in %s before its match ends at %d", match, id, switchWatermark)
          .isTrue();
    }
  }

  /** Whether it has alerted since it last began to match, as seen from that watermark. */
  private boolean hasAlertForItsMatch(String id, Match match, long watermark) {
    Watch.Definition watch = watches.get(id);
    long since =
        switchesOf(watch).stream()
            .filter(at -> at <= watermark && !matches(watch, at).contains(match))
            .reduce(0L, Math::max);
    List<Alert> raised =
        alerts.values().stream()
            .filter(alert -> alert.watch().equals(id) && alert.watermark() <= watermark)
            .toList();
    return (watch.eachNeighbor() && raised.size() == watch.maxAlerts())
        || raised.stream()
            .anyMatch(alert -> matchOf(alert).equals(match) && alert.watermark() >= since);
  }

  private long alertsLeft(String id) {
    Integer most = watches.get(id).maxAlerts();
    return most == null
        ? Long.MAX_VALUE
        : most - alerts.values().stream().filter(alert -> alert.watch().equals(id)).count();
  }

  /** A new watch, or one of the earlier ones again, which must change nothing. */
  private void setOne() {
    String id = "watch-" + world.between(0, 3);
    Watch.Definition watch = watches.computeIfAbsent(id, _ -> anyWatch());
    set(id, watch);
  }

  private Watch.Definition anyWatch() {
    var watch =
        new Watch.Definition(
            names(12),
            world.chance(world.hasIndicators() ? 0.2 : 0.7) ? names(3) : null,
            world.chance(0.5) ? WebhookReceiver.URL : null,
            null,
            null);
    return world.hasIndicators() && watch.b() == null && world.chance(0.7)
        ? watch.forEachNeighbor(world.oneOf(List.of(5, 150, 150)))
        : watch;
  }

  private void set(String id, Watch.Definition watch) {
    watches.put(id, watch);
    persist(
        node -> node.watches().put(id, watch, Author.cluster("analyst")),
        () -> {
          if (watch.view() != null) {
            learnWatermark(watermark -> viewWatchedFrom = watermark);
          }
        });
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
    for (Match match : matches(watch, watermark)) {
      world.happened(Event.MATCH_BEFORE_REMOVAL, match.name());
      assertThat(alerts.values())
          .as("an alert of %s, which matched in %s at %d", match.name(), id, watermark)
          .anyMatch(alert -> alert.watch().equals(id) && alert.a().equals(match.name()));
    }
  }

  private List<String> names(int most) {
    return Stream.generate(this::anyName).limit(world.between(1, most)).toList();
  }

  private String anyName() {
    int number = world.between(0, fleet.shape().entities());
    if (!world.hasIndicators()) {
      return Sensors.entity(number);
    }
    return world.chance(0.85)
        ? Sensors.indicator(number)
        : world.oneOf(List.of("10.%d.0.0/16", "*.zone%d.example")).replace("%d", "" + number % 4);
  }

  private <T> void persist(Function<ClusterApi, CompletableFuture<T>> request, Runnable confirmed) {
    persist(request, _ -> confirmed.run());
  }

  private <T> void persist(
      Function<ClusterApi, CompletableFuture<T>> request, Consumer<T> confirmed) {
    unconfirmed++;
    fleet.ask(
        request,
        reply -> {
          unconfirmed--;
          confirmed.accept(reply);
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
    long cutBefore = oracle.highestCutSeen();
    fleet.ask(
        node -> node.watches().alerts(after, 1_000, false),
        page -> {
          assertThat(page.newest()).as("the newest alert").isGreaterThanOrEqualTo(seenBefore);
          long expected = after;
          for (Alert alert : page.alerts()) {
            assertThat(alert.number()).isEqualTo(++expected);
            hear(alert.withoutLink());
            if (judged.add(List.of(alert, cutBefore))) {
              oracle.judgeLater(() -> judgeLink(alert, cutBefore));
            }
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

  private boolean hasAllAlerts(String id, long watermark) {
    return matches(watches.get(id), watermark).stream()
        .allMatch(match -> hasAlertForItsMatch(id, match, watermark));
  }

  private boolean wasPostedIfWanted(Alert alert) {
    return shortLived.containsKey(alert.watch())
        || onGroups.containsKey(alert.watch())
        || watches.get(alert.watch()).webhook() == null
        || fleet.webhooks().accepted().contains(alert);
  }

  private Watch.Definition definitionOf(Alert alert) {
    return watches.getOrDefault(alert.watch(), shortLived.get(alert.watch()));
  }

  private Match matchOf(Alert alert) {
    return new Match(alert.a(), definitionOf(alert).eachNeighbor() ? alert.b() : null);
  }

  private List<Long> switchesOf(Watch.Definition watch) {
    return watch.view() == null ? oracle.jobWatermarks() : view.switches();
  }

  private Graph graphOf(Watch.Definition watch, long watermark) {
    return watch.view() == null ? oracle.at(watermark) : view.at(watermark);
  }

  private Set<Match> matches(Watch.Definition watch, long watermark) {
    Graph graph = graphOf(watch, watermark);
    return (watch.b() == null
            ? graph.links().stream().flatMap(link -> matchesOf(watch, link))
            : connected(watch, graph).map(entity -> new Match(entity, null)))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** With targets, each entity that a pattern covers alerts under its own name. */
  private static Stream<String> connected(Watch.Definition watch, Graph graph) {
    List<String> entities =
        graph.unmuted().stream()
            .flatMap(link -> Stream.of(link.src(), link.dst()))
            .distinct()
            .toList();
    List<String> targets = entities.stream().filter(it -> coversAny(watch.b(), it)).toList();
    return entities.stream()
        .filter(entity -> coversAny(watch.a(), entity))
        .filter(entity -> targets.stream().anyMatch(graph.groupOf(entity)::contains));
  }

  private static boolean coversAny(List<String> names, String entity) {
    return names.stream().anyMatch(name -> covers(name, entity));
  }

  private static Stream<Match> matchesOf(Watch.Definition watch, Link link) {
    return watch.a().stream()
        .mapMulti(
            (name, matches) -> {
              if (covers(name, link.src())) {
                matches.accept(new Match(name, watch.eachNeighbor() ? link.dst() : null));
              }
              if (covers(name, link.dst())) {
                matches.accept(new Match(name, watch.eachNeighbor() ? link.src() : null));
              }
            });
  }

  private static boolean covers(String name, String entity) {
    if (name.startsWith("*")) {
      return entity.endsWith(name.substring(1));
    }
    return name.endsWith("/16")
        ? entity.startsWith("host:" + name.replace(".0.0/16", "."))
        : entity.equals(name);
  }
}
