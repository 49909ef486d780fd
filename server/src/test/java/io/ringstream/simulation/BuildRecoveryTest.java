package io.ringstream.simulation;

import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Freshness;
import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.controller.protocol.BuildMessages.RunTask;
import io.ringstream.controller.protocol.BuildMessages.TaskId;
import io.ringstream.forest.bulk.BuildStep;
import io.ringstream.model.Batch;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Nodes fail at the steps of one bulk build. Its links form long chains, so it takes many rounds.
 */
class BuildRecoveryTest {
  private static final int CHAIN_LINKS = 1_200;
  static final int BATCHES = 20;

  private final FileSystem disks = Jimfs.newFileSystem(Configuration.unix());
  final World world = new World(1, null);
  private final Shape shape =
      new Shape(
          5, 5, 300, 100, 10_000, Duration.ofMinutes(2), Duration.ofHours(1), 200, 0, keepsPairs());
  final Fleet fleet = new Fleet(world, shape, disks.getPath("/"));

  /** For each task, the nodes that were asked to run it. */
  private final Map<TaskId, List<Integer>> runners = new HashMap<>();

  /** The generation that served when the cut was ordered. */
  long before;

  RunTask furthest;
  private Host furthestRunner;
  private Host controller;

  enum Fault {
    RESTART,
    RESTART_OF_THE_CONTROLLER,
    PAUSE,
    DAMAGE
  }

  @BeforeEach
  void orderACut() {
    fleet.calm();
    world.runFor(20 * SECOND);
    saveLinks();
    fleet.network().listen(this::noteRequest);
    world.runFor(5 * SECOND);
    before = servingGeneration();
    fleet.ask(
        node ->
            node.jobs().place(Job.Kind.CUT, "cut", predicate(), null, Author.cluster("operator")),
        _ -> {},
        _ -> {});
  }

  @AfterEach
  void closeDisks() throws IOException {
    disks.close();
  }

  @ParameterizedTest
  @EnumSource
  void aBuildEndsThoughEveryStepMeetsAFault(Fault fault) {
    do {
      awaitStep(furthest == null ? 0 : furthest.id().step() + 1);
      strike(fault);
    } while (!furthest.step().isLast());

    assertThat(furthest.step().rounds()).isPositive();
    assertThatTheFirstBuildTakesEffect();
    awaitCut(Job::purged);
    assertThat(fleet.hosts())
        .allSatisfy(host -> assertThat(host.disk().data().resolve("build")).isEmptyDirectory());
  }

  @ParameterizedTest
  @EnumSource(names = {"SETTLE", "CORE", "WRITE"})
  void onlyTheTasksOfALostNodeRunAgain(BuildStep.Kind kind) {
    await(() -> furthest != null && furthest.step().kind() == kind);
    Host lost = controller;
    var finished = new HashMap<>(runners);
    finished.keySet().removeIf(id -> id.step() == furthest.id().step());
    runners.clear();

    lost.kill(false);
    lost.disk().wipe();

    assertThatTheFirstBuildTakesEffect();
    assertThat(runners.keySet())
        .filteredOn(id -> finished.keySet().stream().anyMatch(old -> old.step() == id.step()))
        .isNotEmpty()
        .allSatisfy(id -> assertThat(finished.get(id)).contains(lost.id()));
  }

  @Test
  void aNodeThatReturnsWithLessMemoryMakesEveryTaskRunAgain() {
    await(() -> furthest != null && furthest.step().isLast());
    runners.clear();

    furthestRunner.setFilterCacheBytes(4 * 1024);
    restart(furthestRunner);

    assertThatTheFirstBuildTakesEffect();
    assertThat(runners.keySet().stream().filter(id -> id.step() == 0).map(TaskId::task))
        .contains(0, 1, 2, 3, 4);
  }

  @Test
  void aCutWithoutRoomForSpillFilesGoesThroughARing() {
    awaitStep(1);

    fleet.hosts().forEach(host -> host.fillDisk(600 * SECOND));
    fleet.hosts().forEach(this::restart);

    assertThatTheCutTakesEffectIn(before + buildsWithoutRoom() + 1);
  }

  boolean keepsPairs() {
    return false;
  }

  String predicate() {
    return "src == 'n400'";
  }

  void saveLinks() {
    IntStream.range(0, BATCHES).forEach(this::saveScatteredLinks);
  }

  int copiesOfALink() {
    return 1;
  }

  int buildsWithoutRoom() {
    return 1;
  }

  private long servingGeneration() {
    return ask(ClusterApi::status).generations().getFirst().id();
  }

  private void strike(Fault fault) {
    switch (fault) {
      case RESTART -> restart(furthestRunner);
      case RESTART_OF_THE_CONTROLLER -> restart(controller);
      case PAUSE -> furthestRunner.life().pause(3 * SECOND);
      case DAMAGE ->
          furthestRunner
              .disk()
              .damage(
                  file ->
                      file.toString().contains("/" + (furthest.id().step() - 1) + "-")
                          && file.toString().endsWith(".shuffle"));
    }
  }

  private void restart(Host host) {
    host.kill(false);
    host.start();
  }

  private void assertThatTheFirstBuildTakesEffect() {
    assertThatTheCutTakesEffectIn(before + 1);
  }

  void assertThatTheCutTakesEffectIn(long generation) {
    assertThat(awaitCut(Operators::hasEnded).dropped()).isEqualTo(copiesOfALink());
    assertThat(servingGeneration()).isEqualTo(generation);
    assertThat(ask(node -> node.questions().group("n0", Freshness.FRESH)).size()).isEqualTo(401);
    assertThat(ask(node -> node.questions().group("n401", Freshness.FRESH)).size())
        .isEqualTo(CHAIN_LINKS - 400);
  }

  private void noteRequest(int from, int to, Object request) {
    if (request instanceof RunTask task) {
      controller = fleet.hosts().get(from);
      runners.computeIfAbsent(task.id(), _ -> new ArrayList<>()).add(to);
      if (furthest == null || task.id().step() > furthest.id().step()) {
        furthest = task;
        furthestRunner = fleet.hosts().get(to);
      }
    }
  }

  void saveScatteredLinks(int batch) {
    var links = new ChunkBuilder();
    for (int i = batch * 7 % BATCHES; i < CHAIN_LINKS; i += BATCHES) {
      for (int copy = 0; copy < copiesOfALink(); copy++) {
        links.add(new Link("n" + i, "n" + (i + 1), Sensors.EPOCH, "", List.of()));
      }
    }
    var origin = new Batch.Origin("producer-" + batch, 0, 0);
    var saved = new Batch(origin, new ClientKey("", ""), List.of(PackedChunk.of(links.take())));
    ask(node -> node.links().save(saved));
  }

  void awaitStep(int step) {
    await(() -> furthest != null && furthest.id().step() >= step);
  }

  Job awaitCut(Predicate<Job> wanted) {
    return askUntil(node -> node.jobs().find(Job.Kind.CUT, "cut"), wanted);
  }

  private <T> T ask(Function<ClusterApi, CompletableFuture<T>> request) {
    return askUntil(request, _ -> true);
  }

  private <T> T askUntil(Function<ClusterApi, CompletableFuture<T>> request, Predicate<T> wanted) {
    var reply = new AtomicReference<T>();
    BooleanSupplier isMet = () -> reply.get() != null && wanted.test(reply.get());
    world.repeat(
        SECOND / 10, () -> !isMet.getAsBoolean(), () -> fleet.ask(request, reply::set, _ -> {}));
    await(isMet);
    return reply.get();
  }

  private void await(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, 60 * SECOND)).isTrue();
  }
}
