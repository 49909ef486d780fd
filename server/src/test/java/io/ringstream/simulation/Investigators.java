package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multisets;
import io.ringstream.api.Answer;
import io.ringstream.api.ChainRule;
import io.ringstream.api.Code;
import io.ringstream.api.Freshness;
import io.ringstream.api.Link;
import io.ringstream.api.LinkFilter;
import io.ringstream.api.LinkOrder;
import io.ringstream.api.Refusal;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.service.ClusterApi.LinkQueries;
import io.ringstream.service.ClusterApi.LinkQueries.Options;
import io.ringstream.shard.index.IndexRunFile;
import io.ringstream.simulation.Analysts.Question;
import io.ringstream.simulation.EventCounts.Event;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The clients that ask about the stored links, and hold each answer against the oracle's. */
final class Investigators {
  /**
   * When the cluster has a deadline, a client pauses after only so many pages of a listing. Its own
   * pauses would otherwise use up the time that is meant for the cluster.
   */
  static final int PAUSES_UNDER_DEADLINE = 100;

  private final World world;
  private final Fleet fleet;
  private final Oracle oracle;
  private final Analysts analysts;

  /** Which links a question considers; {@code where} is null for all. */
  private record Filter(Criterion where, boolean muted) {
    Options options(int limit, Freshness freshness) {
      var filter = new LinkFilter(where == null ? null : where.cel(), muted);
      return new Options(filter, limit, freshness, new ClientKey("analyst", "client"));
    }

    Subgraph of(Graph graph) {
      return new Subgraph(
          stored(graph).filter(link -> where == null || where.matches().test(link)).toList());
    }

    List<String> unknown(Graph graph, String... names) {
      return Stream.of(names)
          .distinct()
          .filter(name -> stored(graph).noneMatch(link -> names(link, name)))
          .toList();
    }

    /** Nobody knows which anonymous links were saved, so they are left out on both sides. */
    private Stream<Link> stored(Graph graph) {
      return (muted ? graph.links() : graph.unmuted())
          .stream().filter(link -> !Sensors.isAnonymous(link));
    }

    @Override
    public String toString() {
      return (where == null ? "" : " where " + where.cel()) + (muted ? " with muted" : "");
    }
  }

  private interface PageCall<A> {
    CompletableFuture<A> ask(LinkQueries node, String cursor, Freshness freshness);
  }

  Investigators(World world, Fleet fleet, Oracle oracle, Analysts analysts) {
    this.world = world;
    this.fleet = fleet;
    this.oracle = oracle;
    this.analysts = analysts;
  }

  void start() {
    world.repeat(
        500 * MILLI,
        fleet::isStormy,
        () ->
            world
                .oneOf(questions(false))
                .ask(new Freshness(world.chance(0.4), 0), _ -> {}, _ -> {}));
    // The index is derived, so any number of nodes may lose part of it at once.
    world.repeat(
        3 * SECOND,
        fleet::isStormy,
        () -> {
          Path file = world.oneOf(fleet.hosts()).disk().damage(IndexRunFile::isRun);
          if (file != null) {
            world.happened(Event.DAMAGED_INDEX, file);
          }
        });
  }

  /** One of each kind. If {@code calm}, an answer that gave up does not count as an answer. */
  List<Question> questions(boolean calm) {
    var all =
        new ArrayList<>(
            List.of(neighbors(calm), links(calm), reach(calm), search(calm), path(calm), hubs()));
    if (world.asksAboutTimes()) {
      all.addAll(List.of(when(calm), when(calm), history(), history()));
    }
    return all;
  }

  private Question when(boolean calm) {
    String a = entity();
    String b = entity();
    var all = new Filter(null, false);
    return question(
        "when " + a + " " + b,
        (node, freshness) -> node.when(a, b, all.options(1, freshness)),
        answer -> !calm || answer.complete(),
        (answer, graph) -> {
          new GroupsOverTime(all.of(graph).links()).judge(a, b, answer);
          assertThat(answer.unknown()).isEqualTo(all.unknown(graph, a, b));
          Stream.ofNullable(answer.link()).forEach(it -> world.happened(Event.CLOSING_LINK, it));
        });
  }

  private Question history() {
    String entity = entity();
    Filter filter = filter();
    int maxSize = world.oneOf(List.of(1, 5, 1_000));
    return question(
        "history " + entity + " up to " + maxSize + filter,
        (node, freshness) -> node.history(entity, filter.options(maxSize, freshness)),
        _ -> true,
        (answer, graph) -> {
          new GroupsOverTime(filter.of(graph).links()).judge(entity, maxSize, answer);
          assertThat(answer.unknown()).isEqualTo(filter.unknown(graph, entity));
          answer.events().forEach(it -> world.happened(Event.GROWTH_IN_A_HISTORY, it.time()));
        });
  }

  private Question neighbors(boolean calm) {
    String entity = entity();
    Filter filter = filter();
    int limit = world.oneOf(List.of(2, 10, 1_000));
    boolean approximate = world.chance(0.2);
    return this.<Answer.Neighbors>listing(
        "neighbors " + entity + filter,
        (node, cursor, freshness) ->
            node.neighbors(entity, approximate, cursor, filter.options(limit, freshness)),
        Answer.Neighbors::next,
        page -> page.neighbors().size() == limit,
        calm,
        (pages, graph) -> {
          Answer.Neighbors last = pages.getLast();
          List<Answer.Neighbor> all = List.copyOf(filter.of(graph).neighborsOf(entity).values());
          var listed = pages.stream().flatMap(page -> page.neighbors().stream()).toList();
          if (approximate && pages.stream().anyMatch(Answer.Neighbors::approximate)) {
            assertThat(listed.stream().map(Answer.Neighbor::entity))
                .isSorted()
                .doesNotHaveDuplicates();
            assertThat(listed)
                .allMatch(row -> all.stream().anyMatch(whole -> isPartOf(row, whole)));
          } else {
            assertThat(listed)
                .isEqualTo(last.next() == null ? all : all.stream().limit(listed.size()).toList());
          }
          assertThat(last.neighbors()).hasSizeLessThanOrEqualTo(limit);
          assertThat(last.unknown()).isEqualTo(filter.unknown(graph, entity));
        });
  }

  private Question links(boolean calm) {
    String entity = world.chance(0.8) ? entity() : null;
    String other = entity != null && world.chance(0.4) ? entity() : null;
    Filter filter = filter();
    int limit = world.oneOf(entity == null ? List.of(200, 10_000) : List.of(3, 20, 1_000));
    LinkOrder order = world.oneOf(List.of(LinkOrder.values()));
    return this.<Answer.Links>listing(
        "links " + entity + " " + other + " by " + order + filter,
        (node, cursor, freshness) ->
            node.links(entity, other, order, cursor, filter.options(limit, freshness)),
        Answer.Links::next,
        page -> page.links().size() == limit,
        calm,
        (pages, graph) -> {
          var all = HashMultiset.<Link>create();
          filter.of(graph).links().stream()
              .filter(link -> entity == null || names(link, entity))
              .filter(link -> other == null || otherEnd(link, entity).equals(other))
              .forEach(all::add);
          var listed = HashMultiset.<Link>create();
          pages.forEach(page -> listed.addAll(page.links()));
          listed.removeIf(Sensors::isAnonymous);
          if (order != LinkOrder.ARRIVAL) {
            Comparator<Link> byTime = Comparator.comparing(Link::time);
            assertThat(pages.stream().flatMap(page -> page.links().stream()))
                .isSortedAccordingTo(order == LinkOrder.OLDEST ? byTime : byTime.reversed());
          }
          assertThat(Multisets.difference(listed, all)).as("links too many").isEmpty();
          assertThat(pages.getLast().links()).hasSizeLessThanOrEqualTo(limit);
          if (pages.getLast().next() == null) {
            assertThat(Multisets.difference(all, listed)).as("links left out").isEmpty();
          }
        });
  }

  private Question reach(boolean calm) {
    String entity = entity();
    Filter filter = filter();
    int hops = world.between(0, 6);
    int maxDegree = world.oneOf(List.of(1, 2, 3, 8, LinkQueries.ANY_DEGREE));
    int limit = world.oneOf(List.of(3, 10_000, 10_000));
    return question(
        "reach %s in %d below %d of %d%s".formatted(entity, hops, maxDegree, limit, filter),
        (node, freshness) ->
            node.reach(
                entity, hops, maxDegree, ChainRule.ANY, false, filter.options(limit, freshness)),
        answer -> !calm || answer.complete() || answer.entities().size() == limit,
        (answer, graph) -> {
          Subgraph links = filter.of(graph);
          Map<String, Integer> fewest = links.hopsFrom(entity, maxDegree);
          fewest.values().removeIf(far -> far > hops || !answer.unknown().isEmpty());
          assertThat(answer.unknown()).isEqualTo(filter.unknown(graph, entity));
          List<String> listed = answer.entities().stream().map(Answer.Reached::entity).toList();
          assertThat(listed).doesNotHaveDuplicates().hasSizeLessThanOrEqualTo(limit);
          for (Answer.Reached row : answer.entities()) {
            assertThat(fewest).containsEntry(row.entity(), row.hops());
            assertThat(row.via() == null).isEqualTo(row.hops() == 0);
            if (row.via() != null) {
              assertThat(fewest).containsEntry(row.via(), row.hops() - 1);
              assertThat(links.neighborsOf(row.via())).containsKey(row.entity());
              assertThat(row.hops() == 1 || links.neighborsOf(row.via()).size() <= maxDegree)
                  .as("it did not go on from a hub")
                  .isTrue();
            }
          }
          if (answer.complete()) {
            assertThat(listed).hasSize(fewest.size());
          }
        });
  }

  private Question search(boolean calm) {
    String name = entity();
    String prefix = name.substring(0, world.between(name.length() - 1, name.length()));
    Filter filter = filter();
    int limit = world.oneOf(List.of(2, 10_000));
    return question(
        "search " + prefix + " of " + limit + filter,
        (node, freshness) -> node.search(prefix, filter.options(limit, freshness)),
        answer -> !calm || answer.complete() || answer.entities().size() == limit,
        (answer, graph) -> {
          List<String> all =
              filter.of(graph).entities().stream().filter(one -> one.startsWith(prefix)).toList();
          assertThat(answer.entities()).isSorted().doesNotHaveDuplicates().isSubsetOf(all);
          assertThat(answer.entities()).isEqualTo(all.subList(0, answer.entities().size()));
          assertThat(answer.entities()).hasSizeLessThanOrEqualTo(limit);
          if (answer.complete()) {
            assertThat(answer.entities()).isEqualTo(all);
          }
        });
  }

  private Question path(boolean calm) {
    String a = entity();
    String b = entity();
    Filter filter = filter();
    int limit = world.oneOf(List.of(1, 3, 1_000));
    return question(
        "shortest path " + a + " " + b + " of " + limit + filter,
        (node, freshness) -> node.path(a, b, ChainRule.ANY, filter.options(limit, freshness)),
        answer -> !calm || answer.shortest() || Boolean.FALSE.equals(answer.connected()),
        (answer, graph) -> {
          Subgraph links = filter.of(graph);
          Integer fewest =
              links.neighborsOf(a).isEmpty() ? null : links.hopsFrom(a, Integer.MAX_VALUE).get(b);
          assertThat(answer.unknown()).isEqualTo(filter.unknown(graph, a, b));
          if (answer.connected() != null || (filter.where() == null && !filter.muted())) {
            assertThat(answer.connected()).isEqualTo(fewest != null);
          }
          var visited = new ArrayList<>(List.of(a));
          for (Link link : answer.links()) {
            assertThat(links.links()).contains(link);
            assertThat(names(link, visited.getLast())).as("%s goes on", link).isTrue();
            visited.add(otherEnd(link, visited.getLast()));
          }
          assertThat(visited).doesNotHaveDuplicates().hasSizeLessThanOrEqualTo(limit + 1);
          assertThat(visited.getLast().equals(Boolean.TRUE.equals(answer.connected()) ? b : a))
              .as("it arrives")
              .isNotEqualTo(answer.truncated());
          if (answer.shortest()) {
            assertThat(answer.links()).hasSize(Math.min(limit, fewest));
            assertThat(links.hopsFrom(b, Integer.MAX_VALUE).get(visited.getLast()))
                .as("the links still to go")
                .isEqualTo(fewest - answer.links().size());
            if (answer.links().size() > 2) {
              world.happened(Event.SHORTEST_PATH, answer.links().size());
            }
          }
        });
  }

  private Question hubs() {
    Filter filter = filter();
    return question(
        "hubs" + filter,
        (node, freshness) -> node.hubs(filter.options(3, freshness)),
        _ -> true,
        (answer, graph) -> {
          Subgraph links = filter.of(graph);
          if (!answer.approximate()) {
            // An anonymous link's entity has one neighbour.
            List<Answer.Hub> hubs = answer.hubs().stream().filter(h -> h.neighbors() > 1).toList();
            hubs.forEach(
                hub -> assertThat(links.neighborsOf(hub.entity())).hasSize((int) hub.neighbors()));
            assertThat(hubs.stream().map(hub -> (int) hub.neighbors()).toList())
                .isEqualTo(
                    links.entities().stream()
                        .map(entity -> links.neighborsOf(entity).size())
                        .filter(degree -> degree > 1)
                        .sorted((one, other) -> other - one)
                        .limit(3)
                        .toList());
          }
        });
  }

  private <A extends Answer> Question question(
      String words,
      BiFunction<LinkQueries, Freshness, CompletableFuture<A>> call,
      Predicate<A> counts,
      BiConsumer<A, Graph> verdict) {
    return (freshness, answered, refused) -> {
      var asked =
          new Analysts.Asked(words, freshness, oracle.highestSeen(), oracle.highestCutSeen());
      analysts
          .subject()
          .ask(
              node -> call.apply(node.linkQueries(), freshness),
              answer -> {
                analysts.accept(asked, answer, verdict);
                if (counts.test(answer)) {
                  answered.accept(answer);
                } else {
                  refused.accept(Refusal.unavailable("It gave up: " + answer));
                }
              },
              refusal -> refused.accept(Analysts.temporary(refusal)));
    };
  }

  /** After each page, the verdict is given all the pages so far. */
  private <A extends Answer> Question listing(
      String words,
      PageCall<A> call,
      Function<A, String> next,
      Predicate<A> isFull,
      boolean calm,
      BiConsumer<List<A>, Graph> verdict) {
    return new Question() {
      private int fullPages;

      @Override
      public int fullPages() {
        return fullPages;
      }

      @Override
      public void ask(Freshness freshness, Consumer<Answer> answered, Consumer<Refusal> refused) {
        new Consumer<List<A>>() {
          @Override
          public void accept(List<A> before) {
            String cursor = before.isEmpty() ? null : next.apply(before.getLast());
            var asked =
                new Analysts.Asked(
                    words,
                    freshness,
                    cursor == null ? oracle.highestSeen() : 0,
                    oracle.highestCutSeen());
            analysts
                .subject()
                .ask(
                    node -> call.ask(node.linkQueries(), cursor, freshness),
                    page -> {
                      List<A> pages = Stream.concat(before.stream(), Stream.of(page)).toList();
                      analysts.accept(
                          asked,
                          page,
                          (_, graph) -> {
                            assertThat(page.watermark()).isEqualTo(pages.getFirst().watermark());
                            verdict.accept(pages, graph);
                          });
                      fullPages = Math.max(fullPages, (int) pages.stream().filter(isFull).count());
                      if (next.apply(page) == null) {
                        answered.accept(page);
                      } else {
                        world.happened(Event.LATER_PAGE_OF_LINKS, words);
                        boolean pauses = !calm || pages.size() <= PAUSES_UNDER_DEADLINE;
                        world.after(pauses ? world.around(100 * MILLI) : 0, () -> accept(pages));
                      }
                    },
                    refusal ->
                        refused.accept(
                            cursor != null && refusal.code() == Code.CURSOR_EXPIRED
                                ? refusal
                                : Analysts.temporary(refusal)));
          }
        }.accept(List.of());
      }
    };
  }

  private Filter filter() {
    return new Filter(world.chance(0.4) ? Criterion.draw(world) : null, world.chance(0.3));
  }

  private String entity() {
    return Sensors.entity(world.between(0, fleet.shape().entities()));
  }

  private static boolean isPartOf(Answer.Neighbor part, Answer.Neighbor whole) {
    return part.entity().equals(whole.entity())
        && part.links() <= whole.links()
        && !part.first().isBefore(whole.first())
        && !part.last().isAfter(whole.last());
  }

  private static boolean names(Link link, String entity) {
    return link.src().equals(entity) || link.dst().equals(entity);
  }

  private static String otherEnd(Link link, String entity) {
    return link.src().equals(entity) ? link.dst() : link.src();
  }
}
