package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.controller.protocol.ControllerMessages.ReportContradiction;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.Forests;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.ring.protocol.RingMessages.RingMessage;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A builder gets other bundles than the homes have had, and so its forest is wrong. */
class FlawedForestTest {
  private static final int ENTITIES = 200;
  private static final Shape SHAPE =
      new Shape(5, 5, 3_000, ENTITIES, 10_000, Duration.ofMinutes(2), Duration.ofHours(1), 200, 0);

  private final FileSystem disks = Jimfs.newFileSystem(Configuration.unix());
  private final World world = new World(1, null);
  private final Fleet fleet = new Fleet(world, SHAPE, disks.getPath("/"));
  private final Oracle oracle = new Oracle();
  private final Sensors sensors = new Sensors(world, fleet, oracle);
  private final SimulatedView view = SimulatedView.ofAllLinks(world, fleet, oracle, "all");
  private final Analysts ofMain = new Analysts(world, fleet, oracle);
  private final Analysts ofView = new Analysts(world, fleet, oracle, view);

  @AfterEach
  void close() throws IOException {
    disks.close();
  }

  @Test
  void theFinalizeBuildsEveryForestOfTheThirdLevelAgainWhileLinksAndAnswersGoOn() {
    start(FeatureLevels.THIRD);
    linkUnseenBy(List.of(false, true), 0, 1);
    assertThat(summary().entities()).isZero();
    List<Long> earlier = servingIds();

    ask(node -> node.upgrades().raiseLevel(FeatureLevels.FOURTH, Author.cluster("admin")));
    assertThat(ask(ClusterApi::status).warnings()).anyMatch(it -> it.contains("wrong groups"));
    for (int step = 1; step < ENTITIES / 2; step++) {
      sensors.sendBetween(ends(2 * step, 2 * step + 1)::nextInt, 1);
      assertThat(world.runUntil(sensors::areSettled, SECOND)).isTrue();
      assertThat(summary().links()).isEqualTo(step + 1);
      ask(node -> node.views().ask("all", it -> it.questions().summary(Freshness.FRESH)));
      world.runFor(100 * MILLI);
    }

    assertThat(servingIds()).hasSize(2).doesNotContainAnyElementsOf(earlier);
    assertAllIsRightAndStaysSo();
  }

  @Test
  void aForestOfTheSecondLevelHasHadNoTakeoverAndStays() {
    start(FeatureLevels.SECOND);
    link(0, 1);
    List<Long> earlier = servingIds();

    ask(node -> node.upgrades().raiseLevel(FeatureLevels.FOURTH, Author.cluster("admin")));

    assertAllIsRightAndStaysSo();
    assertThat(servingIds()).isEqualTo(earlier);
  }

  /** The pair is counted out of a bucket that it never entered. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForestThatCountsFewerThanNoGroupsGivesNoAnswerUntilItIsBuiltAgain(boolean isView) {
    start(FeatureLevels.FOURTH);
    fleet.network().expectContradictions();
    linkUnseenBy(List.of(isView), 0, 1);
    long wrong = servingIds().get(isView ? 1 : 0);
    long right = servingIds().get(isView ? 0 : 1);

    sensors.sendBetween(ends(1, 2, 1, 3)::nextInt, 2);
    assertThat(world.runUntil(sensors::areSettled, SECOND)).isTrue();
    var warnings = new ArrayList<String>();
    for (int step = 0; step < 200; step++) {
      (isView ? ofView : ofMain).summary().ask(Freshness.FRESH, _ -> {}, _ -> {});
      fleet.ask(ClusterApi::status, status -> warnings.addAll(status.warnings()), _ -> {});
      world.runFor(20 * MILLI);
    }

    assertAllIsRightAndStaysSo();
    assertThat(servingIds()).contains(right).doesNotContain(wrong);
    assertThat(warnings.stream().anyMatch(it -> it.contains("contradicted itself")))
        .isNotEqualTo(isView);
  }

  @Test
  void beforeTheFinalizeSuchAForestRefusesQuestionsAndTheStatusSaysWhatToDo() {
    start(FeatureLevels.THIRD);
    linkUnseenBy(List.of(false), 0, 1);
    link(1, 2, 1, 3);
    var refusals = new ArrayList<String>();
    ofMain.summary().ask(Freshness.FRESH, _ -> {}, refusal -> refusals.add(refusal.detail()));
    world.runFor(6 * SECOND);

    assertThat(refusals).singleElement().asString().contains("contradicts itself");
    assertThat(ask(ClusterApi::status).warnings()).anyMatch(it -> it.contains("finalize it"));
    fleet.network().expectContradictions();
    ask(node -> node.upgrades().raiseLevel(FeatureLevels.FOURTH, Author.cluster("admin")));
    assertAllIsRightAndStaysSo();
  }

  /** The builder gets pairs twice, which some graph could have. Each grows within the same step. */
  @Test
  void aForestWhoseChangesDoNotAddUpIsBuiltAgain() {
    start(FeatureLevels.FOURTH);
    fleet.network().expectContradictions();
    long wrong = servingIds().getFirst();
    var reports = new ArrayList<String>();
    var isPair = new AtomicBoolean();
    fleet
        .network()
        .listen(
            (_, _, request) -> {
              if (request instanceof ReportContradiction it) {
                reports.add(it.what());
              } else if (request instanceof RingMessage it
                  && it.ringEpoch().generation() == wrong
                  && !it.bundles().isEmpty()
                  && isPair.getAndSet(false)) {
                it.bundles().add(it.bundles().getFirst());
              }
            });

    for (int end = 0; end < 40 && reports.isEmpty(); end++) {
      int pair = 3 * (end / 2);
      isPair.set(end % 2 == 0);
      sensors.sendBetween(ends(pair, pair + 1 + end % 2)::nextInt, 1);
      world.runFor(200 * MILLI);
    }
    world.runFor(SECOND);

    assertThat(reports).containsOnly("a piece was met with another size");
    assertAllIsRightAndStaysSo();
    assertThat(servingIds()).doesNotContain(wrong);
  }

  private void start(int level) {
    fleet.foundAt(level);
    fleet.hosts().forEach(Host::start);
    view.create();
    assertThat(world.runUntil(view::exists, 60 * SECOND)).isTrue();
    fleet.calm();
    new Census(world, ofView).awaitAnAnswer();
    world.runFor(5 * SECOND);
  }

  private void linkUnseenBy(List<Boolean> areViews, int... entities) {
    fleet
        .network()
        .listen(
            (_, _, request) -> {
              if (request instanceof RingMessage it
                  && areViews.contains(isOfView(it))
                  && !it.bundles().isEmpty()) {
                it.bundles().clear();
              }
            });
    link(entities);
    fleet.network().listen((_, _, _) -> {});
  }

  /** Each two entities are a link. */
  private void link(int... entities) {
    sensors.sendBetween(ends(entities)::nextInt, entities.length / 2);
    world.runFor(3 * SECOND);
  }

  private static PrimitiveIterator.OfInt ends(int... entities) {
    return IntStream.of(entities).iterator();
  }

  private static boolean isOfView(RingMessage message) {
    return ForestGeneration.isOfView(message.ringEpoch().generation());
  }

  private void assertAllIsRightAndStaysSo() {
    new Census(world, ofMain).take(ENTITIES);
    new Census(world, ofView).take(ENTITIES);
    oracle.judge();
    world.runFor(10 * SECOND);
    List<Long> serving = servingIds();
    world.runFor(20 * SECOND);
    new Census(world, ofMain).awaitAnAnswer();
    assertThat(forests().generations())
        .extracting(ForestGeneration::id)
        .containsExactlyInAnyOrderElementsOf(serving);
    assertThat(ask(ClusterApi::status).warnings()).noneMatch(it -> it.contains("forest"));
  }

  /** The main forest's comes first. */
  private List<Long> servingIds() {
    return forests().generations().stream()
        .filter(forests()::serves)
        .map(ForestGeneration::id)
        .sorted()
        .toList();
  }

  private Forests forests() {
    return fleet.hosts().getFirst().disk().metadata().orElseThrow().forests();
  }

  private Answer.Summary summary() {
    return ask(node -> node.questions().summary(Freshness.FRESH));
  }

  /** It asks only once, so a refusal fails the test. */
  private <T> T ask(Function<ClusterApi, CompletableFuture<T>> request) {
    var reply = new AtomicReference<T>();
    fleet.ask(request, reply::set, refusal -> world.violated("a request was refused", refusal));
    assertThat(world.runUntil(() -> reply.get() != null, 10 * SECOND)).isTrue();
    return reply.get();
  }
}
