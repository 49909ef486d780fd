package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import io.ringstream.api.Status;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.Ring;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Folders;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.workload.Traffic;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The forest is kept, and not built again from the links, while any copy of it may be had. */
@Tag("long")
class ForestDurabilityIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  /** A drill's steady load takes about two minutes to fill one. On slow nodes it ends sooner. */
  private static final Duration WHOLE_ERA = Duration.ofMinutes(5);

  /** In the end no node has any file that it had at first. */
  @Test
  void itOutlastsTheLossOfEachDiskInTurnAndThenOfAllPower() {
    try (var drill = Drill.underLoad(clusters, Drill.FIVE_NODES)) {
      Status.Generation before = drill.serving();
      assertThat(before.directory().retiredStages()).isGreaterThan(4);

      for (int node : drill.nodes.all()) {
        drill.nodes.wipe(node);
        drill.awaitServiceWithout(node);
        drill.bringBack(node);
        assertThat(drill.serving().id()).isEqualTo(before.id());
      }

      drill.nodes.killAll();
      drill.nodes.all().forEach(drill.nodes::loseUnsyncedWrites);
      drill.nodes.restartAll();
      drill.awaitProgress(List.of());

      assertThat(drill.serving().id()).isEqualTo(before.id());
      assertThat(drill.nodes.logged(Drill.REBUILT_FROM_SHARDS)).isZero();
      drill.finish();
    }
  }

  /** No analyst asks until every node has lost its files, so only the scrub can miss them. */
  @Test
  void filesThatAreDeletedUnderARunningNodeAreCopiedAgain() {
    ClusterSpec spec = Ring.withTinyStages(3).withSetting("scrub-every=2s");
    try (var drill = new Drill(clusters, spec, Traffic.TANGLE.of(72, 160_000))) {
      drill.recorder.sendUpTo(0.9, Pace.of(50_000).withoutProbes());
      drill.recorder.awaitSent(0.9);
      drill.awaitStatus("five retired stages", status -> Ring.retiredStages(status) >= 5);
      Status.Generation before = drill.serving();

      for (int node : drill.nodes.all()) {
        Path data = drill.nodes.data(node);
        for (FileKind kind : List.of(FileKind.RUN, FileKind.NAME_RUN, FileKind.RETIRED_STAGE)) {
          List<String> had = stagesCovered(kind, data);
          assertThat(had).isNotEmpty();
          kind.in(data).forEach(Folders::delete);
          drill.await(
              "node " + node + " to have each " + kind + " again",
              () -> stagesCovered(kind, data),
              now -> now.containsAll(had));
        }
      }

      drill.recorder.hireAnalysts(4);
      drill.recorder.sendUpTo(1, Pace.of(20_000));
      assertThat(drill.serving().id()).isEqualTo(before.id());
      drill.finish();
    }
  }

  /** The controller keeps its majority throughout, and so is free to make the wrong decision. */
  @Test
  void aPartitionThatHidesAllCopiesOfSomePartDoesNotDiscardIt() {
    ClusterSpec spec = Ring.withTinyStages(7);
    try (var drill = new Drill(clusters, spec, Traffic.SCAN.of(73, 5L * Ring.TINY_STAGE))) {
      drill.recorder.hireAnalysts(8);
      drill.recorder.sendUpTo(1, Pace.of(50_000).withoutProbes());
      drill.recorder.awaitSent(1);
      long generation = drill.serving().id();

      // Only the builder has the era's sets, and only its homes their names.
      int builder = drill.find(Role.BUILDER);
      drill.network.split(List.of(builder));
      drill.awaitStatus(
          "the era to be fed again",
          List.of(builder),
          status ->
              Ring.builder(status).host() != builder
                  && !Ring.serving(status).homes().contains(builder)
                  && Ring.serving(status).state() == Status.RingState.RUNNING);
      drill.watch(Duration.ofSeconds(13), () -> drill.recorder.interrogate(builder));
      drill.network.heal();
      assertThat(drill.serving().id()).as("the generation").isEqualTo(generation);
      assertThat(drill.nodes.logged(Drill.REBUILT_FROM_SHARDS)).isZero();
      drill.recorder.audit(Freshness.FRESH);

      hide(drill, holdersOfSomePartition(drill), Duration.ofSeconds(25));
      drill.finish();
    }
  }

  /**
   * The builder dies before it has written its era out, and with it the head, from whose log
   * another node could take over. So all of that era is fed again. No host can write that era
   * meanwhile, so it does not matter which nodes have those roles by then.
   */
  @Test
  void anEraThatTakesLongToReplayIsNotThrownAway() {
    try (var drill = Drill.underLoad(clusters, Sickness.possibleIn(ClusterSpec.ofNodes(5)))) {
      List<Integer> all = drill.nodes.all();
      long generation = drill.serving().id();
      all.forEach(node -> drill.nodes.sicken(node, Sickness.HUNG_STAGE_FILES));
      Await.until(
          "a sealed stage whose files cannot be written",
          WHOLE_ERA,
          () -> all.stream().anyMatch(node -> isWritingAStage(drill.nodes.data(node))),
          isWriting -> isWriting);
      all.forEach(node -> drill.nodes.holdReadsOfLinks(node, true));

      Status.Generation before = Ring.serving(drill.awaitStatus("the ring's nodes", _ -> true));
      int head = before.head();
      int builder = before.stages().getFirst().host();
      List<Integer> lost = Stream.of(head, builder).distinct().toList();
      drill.nodes.killAtOnce(lost);
      all.forEach(node -> drill.nodes.cure(node, Sickness.HUNG_STAGE_FILES));
      drill.awaitStatus(
          "a replay", lost, status -> Ring.serving(status).layout() > before.layout());
      int asked = drill.anyBut(lost);
      drill.watch(
          Duration.ofSeconds(25),
          () ->
              assertThat(drill.recorder.askAt(asked, Drill.FRESH_SUMMARY).isSuccess())
                  .as("an answer before the replay")
                  .isFalse());

      all.forEach(node -> drill.nodes.holdReadsOfLinks(node, false));
      if (head != builder) {
        drill.nodes.restart(head);
      }
      drill.awaitServiceWithout(builder);
      drill.recorder.audit(Freshness.FRESH);
      drill.bringBack(builder);
      assertThat(drill.serving().id()).isEqualTo(generation);
      assertThat(drill.nodes.logged(Drill.REBUILT_FROM_SHARDS)).isZero();
      drill.finish();
    }
  }

  private static boolean isWritingAStage(Path data) {
    return Folders.files(data.resolve("stages")).keySet().stream()
        .anyMatch(file -> file.toString().matches(".*\\.export/.*\\.tmp"));
  }

  private static void hide(Drill drill, List<Integer> holders, Duration time) {
    long generation = drill.serving().id();
    long alarms = drill.nodes.logged(Drill.REBUILT_FROM_SHARDS);
    drill.network.split(holders);
    drill.nodes.note("nodes " + holders + " are split off");

    drill.watch(time, () -> drill.recorder.interrogate(holders.getFirst()));
    drill.await(
        "control to notice",
        () -> drill.nodes.logged(Drill.REBUILT_FROM_SHARDS),
        count -> count > alarms);
    drill.network.heal();

    drill.awaitHealthy();
    Status healed = drill.awaitStatus("one generation", seen -> seen.generations().size() == 1);
    assertThat(Ring.serving(healed).id()).as("the generation").isEqualTo(generation);
    drill.recorder.audit(Freshness.FRESH);
  }

  private static List<Integer> holdersOfSomePartition(Drill drill) {
    Status status = drill.awaitStatus("a whole cluster", Status::whole);
    Status.Generation forest = Ring.serving(status);
    return IntStream.range(0, forest.directory().partitions())
        .mapToObj(partition -> "forest/%d/%d".formatted(forest.id(), partition))
        .map(
            folder ->
                drill.nodes.all().stream()
                    .filter(node -> Files.exists(drill.nodes.data(node).resolve(folder)))
                    .toList())
        .filter(holders -> Ring.leavesControlAMajority(status, holders))
        .findFirst()
        .orElseThrow();
  }

  /** The retired ones, as "PARTITION/STAGE". Merges change the files, but not these. */
  private static List<String> stagesCovered(FileKind kind, Path data) {
    return kind.in(data).stream()
        .filter(file -> !file.getFileName().toString().startsWith("epoch-"))
        .flatMap(
            file -> {
              String[] range = file.getFileName().toString().split("[-.]", -1);
              return IntStream.range(Integer.parseInt(range[0]), Integer.parseInt(range[1]))
                  .mapToObj(stage -> file.getParent().getFileName() + "/" + stage);
            })
        .toList();
  }
}
