package io.ringstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.api.View;
import io.ringstream.service.Author;
import io.ringstream.service.GraphQueries;
import io.ringstream.simulation.EventCounts.Event;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;

/** One view, as the clients that ask about it know it. */
final class SimulatedView implements Subject {
  private final World world;
  private final Fleet fleet;
  private final Oracle oracle;
  private final String id;
  private final View.Definition definition;
  private final BiPredicate<Link, Instant> selects;
  private final TreeMap<Long, Instant> nowByWatermark = new TreeMap<>();
  private boolean isCreated;
  private boolean isDeleted;

  SimulatedView(World world, Fleet fleet, Oracle oracle, String id) {
    this.world = world;
    this.fleet = fleet;
    this.oracle = oracle;
    this.id = id;
    Criterion some = world.chance(0.3) ? Criterion.EVERYTHING : Criterion.draw(world);
    Criterion where = world.chance(0.3) ? some.sparing(world.oneOf(Sensors.TAGS)) : some;
    if (world.chance(0.5)) {
      long seconds = Duration.between(Sensors.EPOCH, Host.START).toSeconds() + world.between(3, 30);
      this.definition =
          new View.Definition(
              "%s && time > now - duration('%ds')".formatted(where.cel(), seconds),
              (long) world.between(4, 15));
      this.selects =
          (link, now) ->
              where.matches().test(link) && link.time().isAfter(now.minusSeconds(seconds));
    } else {
      this.definition = new View.Definition(where.cel(), null);
      this.selects = (link, _) -> where.matches().test(link);
    }
    oracle.judgeLater(
        () -> assertThat(List.copyOf(nowByWatermark.values())).as("view_now of %s", id).isSorted());
  }

  private SimulatedView(World world, Fleet fleet, Oracle oracle, String id, Criterion where) {
    this.world = world;
    this.fleet = fleet;
    this.oracle = oracle;
    this.id = id;
    this.definition = new View.Definition(where.cel(), null);
    this.selects = (link, _) -> where.matches().test(link);
  }

  /** It is never refreshed. */
  static SimulatedView ofAllLinks(World world, Fleet fleet, Oracle oracle, String id) {
    return new SimulatedView(world, fleet, oracle, id, Criterion.EVERYTHING);
  }

  boolean exists() {
    return isCreated && !isDeleted;
  }

  void create() {
    fleet.ask(
        node -> node.views().create(id, definition, Author.cluster("analyst")),
        view -> {
          assertThat(view.definition()).isEqualTo(definition);
          isCreated = true;
        },
        refusal -> retry(refusal, this::create));
  }

  void delete() {
    isDeleted = true;
    fleet.ask(
        node -> node.views().delete(id, Author.cluster("analyst")),
        left -> assertThat(left.views()).extracting(View::id).doesNotContain(id),
        refusal -> retry(refusal, this::delete));
  }

  @Override
  public <A extends Answer> void ask(
      Function<GraphQueries, CompletableFuture<A>> question,
      Consumer<A> answered,
      Consumer<Refusal> refused) {
    boolean wasCreated = isCreated;
    fleet.ask(
        node -> node.views().ask(id, question),
        reply -> {
          noteNow(reply.watermark(), reply.viewNow());
          answered.accept(reply.answer());
        },
        refusal ->
            refused.accept(
                refusal.code() == Code.NOT_FOUND && (!wasCreated || isDeleted)
                    ? Refusal.unavailable(refusal.detail())
                    : refusal));
  }

  @Override
  public Graph at(long watermark) {
    return at(watermark, nowByWatermark.get(watermark));
  }

  /** The truth between those watermarks, where no refresh may lie. Empty if its time is unknown. */
  Optional<LongFunction<Graph>> throughout(long from, long to) {
    Set<Instant> nows = Set.copyOf(nowByWatermark.subMap(from, true, to, true).values());
    assertThat(nows).as("view_now of %s from %d to %d", id, from, to).hasSizeLessThan(2);
    return nows.stream()
        .findAny()
        .or(() -> Optional.of(Host.START).filter(_ -> definition.refreshSeconds() == null))
        .map(now -> watermark -> at(watermark, now));
  }

  View.Definition definition() {
    return definition;
  }

  Graph at(long watermark, Instant now) {
    List<Link> links =
        oracle.at(watermark).links().stream().filter(link -> selects.test(link, now)).toList();
    return new Graph(links, links, List.of());
  }

  @Override
  public String toString() {
    return id;
  }

  private void noteNow(long watermark, Instant now) {
    boolean isLater =
        !nowByWatermark.isEmpty() && now.isAfter(nowByWatermark.lastEntry().getValue());
    world.happened(isLater ? Event.VIEW_REFRESHED : Event.VIEW_ANSWER, id);
    assertThat(isLater && definition.refreshSeconds() == null)
        .as("%s was refreshed unasked", id)
        .isFalse();
    assertThat(nowByWatermark.computeIfAbsent(watermark, _ -> now))
        .as("view_now of %s at watermark %d", id, watermark)
        .isEqualTo(now);
  }

  private void retry(Refusal refusal, Runnable request) {
    Analysts.temporary(refusal);
    if (fleet.isStormy()) {
      world.after(world.around(300 * World.MILLI), request);
    }
  }
}
