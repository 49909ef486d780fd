package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import io.ringstream.api.Status;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.Ring;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Folders;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.workload.Traffic;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The forest is kept, and not built again from the links, while any copy of it may be had. */
@Tag("long")
class ForestDurabilityIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final Pattern LOAD_TIME = Pattern.compile("MiB of journal in (\\d+) ms");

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
        for (FileKind kind : List.of(FileKind.RUN, FileKind.RETIRED_STAGE)) {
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
    int stages = 30;
    var scan = Traffic.SCAN.of(73, (long) stages * Ring.TINY_STAGE);
    try (var drill = new Drill(clusters, spec, scan)) {
      drill.recorder.hireAnalysts(8);
      Status status;
      int sent = 2;
      do {
        assertThat(++sent).as("stages sent to find a builder outside control").isLessThan(stages);
        drill.recorder.sendUpTo((double) sent / stages, Pace.of(50_000).withoutProbes());
        drill.recorder.awaitSent((double) sent / stages);
        drill.awaitHealthy();
        status =
            drill.awaitStatus(
                "the builder alone in the ring",
                seen -> seen.whole() && Ring.serving(seen).stages().size() == 1);
      } while (!leavesControlAMajority(status, journalHolders(status)));

      hide(drill, journalHolders(status), Duration.ofSeconds(13));
      hide(drill, holdersOfSomePartition(drill), Duration.ofSeconds(25));
      drill.finish();
    }
  }

  @Test
  void aStageThatTakesLongToLoadIsNotThrownAway() {
    try (var drill = Drill.underLoad(clusters, ClusterSpec.ofNodes(3))) {
      Status.Generation before = drill.serving();
      int builder = before.stages().getLast().host();
      drill.nodes.all().forEach(node -> drill.nodes.slowJournalReads(node, true));

      drill.nodes.kill(builder);
      drill.awaitServiceWithout(builder);

      assertThat(longestLoad(drill)).isGreaterThan(Duration.ofSeconds(21));
      drill.nodes.all().forEach(node -> drill.nodes.slowJournalReads(node, false));
      drill.bringBack(builder);
      assertThat(drill.serving().id()).isEqualTo(before.id());
      assertThat(drill.nodes.logged(Drill.REBUILT_FROM_SHARDS)).isZero();
      drill.finish();
    }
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

  private static List<Integer> journalHolders(Status status) {
    Status.Stage builder = Ring.builder(status);
    return Stream.concat(Stream.of(builder.host()), builder.keepers().stream()).toList();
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
        .filter(holders -> leavesControlAMajority(status, holders))
        .findFirst()
        .orElseThrow();
  }

  private static boolean leavesControlAMajority(Status status, List<Integer> absent) {
    List<Status.Node> members = status.nodes().stream().filter(Status.Node::control).toList();
    return 2 * members.stream().filter(node -> absent.contains(node.id())).count() < members.size();
  }

  /** Each as "PARTITION/STAGE". Merges change the files, but not the stages that they cover. */
  private static List<String> stagesCovered(FileKind kind, Path data) {
    return kind.in(data).stream()
        .flatMap(
            file -> {
              String[] range = file.getFileName().toString().split("[-.]", -1);
              return IntStream.range(Integer.parseInt(range[0]), Integer.parseInt(range[1]))
                  .mapToObj(stage -> file.getParent().getFileName() + "/" + stage);
            })
        .toList();
  }

  private static Duration longestLoad(Drill drill) {
    return Duration.ofMillis(
        drill.nodes.all().stream()
            .flatMap(node -> LOAD_TIME.matcher(drill.nodes.log(node)).results())
            .mapToLong(found -> Long.parseLong(found.group(1)))
            .max()
            .orElse(0));
  }
}
