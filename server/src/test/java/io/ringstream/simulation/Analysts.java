package io.ringstream.simulation;

import static io.ringstream.simulation.Investigators.PAUSES_UNDER_DEADLINE;
import static io.ringstream.simulation.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.api.Code;
import io.ringstream.api.Freshness;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.service.ClusterApi;
import io.ringstream.simulation.EventCounts.Event;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The clients that ask questions, and hold each answer against the graph at its watermark. */
final class Analysts {
  private final World world;
  private final Fleet fleet;
  private final Oracle oracle;

  private final Subject subject;

  Analysts(World world, Fleet fleet, Oracle oracle) {
    this(world, fleet, oracle, new Subject.WholeGraph(fleet, oracle));
  }

  Analysts(World world, Fleet fleet, Oracle oracle, Subject subject) {
    this.subject = subject;
    this.world = world;
    this.fleet = fleet;
    this.oracle = oracle;
  }

  Subject subject() {
    return subject;
  }

  void start() {
    world.repeat(
        world.oneOf(List.of(100, 300)) * MILLI, fleet::isStormy, () -> askAny(_ -> {}, _ -> {}));
  }

  void askAny(Consumer<Answer> answered, Consumer<Refusal> refused) {
    var freshness =
        new Freshness(
            world.chance(0.4), world.chance(0.2) ? world.between(0, oracle.highestSeen()) : 0);
    world.oneOf(questions()).ask(freshness, answered, refused);
  }

  void askAbout(String a, String b) {
    world
        .oneOf(List.of(connected(a, b), group(a), path(a, b)))
        .ask(Freshness.FRESH, _ -> {}, _ -> {});
  }

  /** One of each kind. */
  List<Question> questions() {
    return List.of(
        summary(),
        world.chance(0.5) ? histogram() : largestGroups(),
        connected(entity(), entity()),
        group(entity()),
        members(entity()),
        path(entity(), entity()));
  }

  interface Question {
    void ask(Freshness freshness, Consumer<Answer> answered, Consumer<Refusal> refused);

    /** The most full pages that one try has listed. */
    default int fullPages() {
      return 0;
    }
  }

  Question summary() {
    return question(
        "summary",
        ClusterApi.Questions::summary,
        (answer, graph) -> {
          long lone = answer.links() - graph.links().size();
          assertThat(lone)
              .as("links beyond those acknowledged")
              .isBetween(0L, (long) oracle.anonymousInDoubt());
          assertThat(answer.entities()).as("entities").isEqualTo(graph.entities() + lone);
          assertThat(answer.groups()).as("groups").isEqualTo(graph.sizes().size() + lone);
          assertThat(answer.largest())
              .as("largest")
              .isEqualTo(Math.max(graph.largest(), Math.min(lone, 1)));
        });
  }

  /** Groups of one are left to the summary, since anonymous batches blur their number. */
  private Question histogram() {
    return question(
        "histogram",
        ClusterApi.Questions::histogram,
        (answer, graph) -> {
          for (Answer.Bucket bucket : answer.buckets().stream().skip(1).toList()) {
            assertThat(bucket.groups())
                .isEqualTo(
                    graph.sizes().stream()
                        .filter(size -> size >= bucket.minSize() && size <= bucket.maxSize())
                        .count());
          }
        });
  }

  private Question largestGroups() {
    return question(
        "largest groups",
        (node, freshness) -> node.largestGroups(5, freshness),
        (answer, graph) -> {
          List<Answer.Listed> listed =
              answer.groups().stream().filter(group -> group.size() > 1).toList();
          listed.forEach(
              group -> judgeGroup(graph.groupOf(group.member()), group.group(), group.size()));
          assertThat(listed.stream().map(Answer.Listed::size).toList())
              .isEqualTo(
                  graph.sizes().stream()
                      .filter(size -> size > 1)
                      .limit(answer.truncated() ? listed.size() : 5)
                      .toList());
        });
  }

  private Question connected(String a, String b) {
    return question(
        "connected " + a + " " + b,
        (node, freshness) -> node.connected(a, b, freshness),
        (answer, graph) -> {
          assertThat(answer.connected()).isEqualTo(graph.groupOf(a).contains(b));
          assertThat(answer.unknown()).isEqualTo(unknown(graph, a, b));
        });
  }

  private static List<String> unknown(Graph graph, String... names) {
    return Stream.of(names).distinct().filter(name -> graph.groupOf(name).isEmpty()).toList();
  }

  Question group(String entity) {
    return question(
        "group " + entity,
        (node, freshness) -> node.group(entity, freshness),
        (answer, graph) -> judgeGroup(graph.groupOf(entity), answer.group(), answer.size()));
  }

  Question path(String a, String b) {
    int limit = world.oneOf(List.of(1, 3, 1_000));
    return question(
        "path " + a + " " + b + " of " + limit,
        (node, freshness) -> node.path(a, b, limit, freshness),
        (answer, graph) -> {
          assertThat(answer.connected()).isEqualTo(graph.groupOf(a).contains(b));
          assertThat(answer.unknown()).isEqualTo(unknown(graph, a, b));
          var visited = new ArrayList<>(List.of(a));
          for (Link link : answer.links()) {
            assertThat(graph.has(link)).as("%s is in the graph", link).isTrue();
            assertThat(visited.getLast()).isIn(link.src(), link.dst());
            visited.add(visited.getLast().equals(link.src()) ? link.dst() : link.src());
          }
          assertThat(visited).doesNotHaveDuplicates().hasSizeLessThanOrEqualTo(limit + 1);
          assertThat(visited.getLast().equals(answer.connected() ? b : a))
              .as("it arrives")
              .isNotEqualTo(answer.truncated());
          assertThat(!answer.truncated() || answer.links().size() == limit)
              .as("it is cut at the limit")
              .isTrue();
          if (answer.links().size() > 3) {
            world.happened(Event.LONG_PATH, answer.links().size());
          }
        });
  }

  Question members(String entity) {
    int limit = world.between(1 + fleet.shape().entities() / 12, fleet.shape().entities());
    return (freshness, answered, refused) ->
        new Listing(entity, limit, freshness, answered, refused).turn(null);
  }

  /** All the pages of one group. */
  private final class Listing {
    private final String entity;
    private final int limit;
    private final Freshness freshness;
    private final Consumer<Answer> finished;
    private final Consumer<Refusal> refused;
    private final Set<String> listed = new HashSet<>();
    private Answer.Members first;
    private int calmPages;

    Listing(
        String entity,
        int limit,
        Freshness freshness,
        Consumer<Answer> finished,
        Consumer<Refusal> refused) {
      this.entity = entity;
      this.limit = limit;
      this.freshness = freshness;
      this.finished = finished;
      this.refused = refused;
    }

    void turn(String cursor) {
      long askedMicros = world.nowMicros();
      // Later pages are as fresh as the first was, however long ago that is.
      long freshAt = cursor == null ? oracle.highestSeen() : 0;
      var asked =
          new Asked(
              "members " + entity + " by " + limit, freshness, freshAt, oracle.highestCutSeen());
      subject.ask(
          node -> node.questions().members(entity, limit, cursor, freshness),
          page -> {
            boolean isLate = world.nowMicros() - askedMicros > 3_900 * MILLI;
            accept(asked, page, (it, graph) -> judge(it, graph, isLate));
            first = first == null ? page : first;
            if (page.next() == null) {
              finished.accept(page);
            } else {
              world.happened(Event.LATER_PAGE, entity);
              boolean pauses = fleet.isStormy() || ++calmPages <= PAUSES_UNDER_DEADLINE;
              world.after(pauses ? world.around(100 * MILLI) : 0, () -> turn(page.next()));
            }
          },
          refusal ->
              refused.accept(
                  cursor != null && refusal.code() == Code.CURSOR_EXPIRED
                      ? refusal
                      : temporary(refusal)));
    }

    private void judge(Answer.Members page, Graph graph, boolean isLate) {
      Set<String> group = graph.groupOf(entity);
      judgeGroup(group, page.group(), page.size());
      assertThat(page.watermark()).as("the watermark of a later page").isEqualTo(first.watermark());
      int full = Math.min(limit, group.size() - listed.size());
      assertThat(page.members().size()).isIn(full, isLate ? Math.min(full, 1_000) : full);
      for (String member : page.members()) {
        assertThat(group.contains(member) && listed.add(member))
            .as("%s is a member, not yet listed", member)
            .isTrue();
      }
      assertThat(page.next() == null)
          .as("it is the last page")
          .isEqualTo(listed.size() == group.size());
    }
  }

  /** A question, and what clients knew when it was sent. */
  record Asked(String words, Freshness freshness, long freshAt, long cutAt) {}

  private <A extends Answer> Question question(
      String words,
      BiFunction<ClusterApi.Questions, Freshness, CompletableFuture<A>> call,
      BiConsumer<A, Graph> verdict) {
    return (freshness, answered, refused) -> {
      var asked = new Asked(words, freshness, oracle.highestSeen(), oracle.highestCutSeen());
      subject.ask(
          node -> call.apply(node.questions(), freshness),
          answer -> {
            accept(asked, answer, verdict);
            answered.accept(answer);
          },
          refusal -> refused.accept(temporary(refusal)));
    };
  }

  <A extends Answer> void accept(Asked asked, A answer, BiConsumer<A, Graph> verdict) {
    world.happened(answer.stale() ? Event.STALE_ANSWER : Event.FRESH_ANSWER, asked);
    oracle.answered(answer.watermark());
    oracle.judgeLater(
        () -> {
          try {
            assertThat(answer.stale() && !asked.freshness().allowStale())
                .as("stale unasked")
                .isFalse();
            assertThat(answer.watermark())
                .as("the watermark")
                .isGreaterThanOrEqualTo(answer.stale() ? 0 : asked.freshAt())
                .isGreaterThanOrEqualTo(asked.cutAt())
                .isGreaterThanOrEqualTo(asked.freshness().minWatermark());
            Graph graph = subject.at(answer.watermark());
            assertThat(answer.mutes()).as("mutes").isEqualTo(graph.mutes());
            verdict.accept(answer, graph);
          } catch (AssertionError wrong) {
            throw new AssertionError(
                "A wrong answer: " + wrong.getMessage() + "\n" + asked + "\n" + answer, wrong);
          }
        });
  }

  private void judgeGroup(Set<String> members, String id, long size) {
    assertThat(size).as("size").isEqualTo(members.size());
    assertThat(id == null).as("unknown").isEqualTo(members.isEmpty());
    assertThat(id).as("the group's id").isEqualTo(oracle.idOf(members, id));
  }

  static Refusal temporary(Refusal refusal) {
    if (!refusal.code().isTemporary()) {
      throw new AssertionError("A question was refused for good", refusal);
    }
    return refusal;
  }

  /** Now and then one that no link names. */
  private String entity() {
    return Sensors.entity(world.between(0, fleet.shape().entities()));
  }
}
