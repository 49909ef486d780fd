package io.ringstream.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.forest.ForestTotals;
import io.ringstream.forest.LabelLookupResults;
import io.ringstream.forest.NameLookupResults;
import io.ringstream.forest.NameRecord;
import io.ringstream.forest.NameRecord.FirstSet;
import io.ringstream.forest.NameRunWriter;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.ForestFileId.Kind;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestBase;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.model.Label;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.rpc.RpcException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One partition on three nodes, with a base and eras. */
class NamesInDirectoryTest {
  private static final int NAMES_PER_STAGE = 100;
  private static final ForestBase BASE =
      new ForestBase(
          new long[1], 0, JobMatchCounts.NONE, new ForestTotals(1, 0, 0, 0, 0, List.of()), 0);

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<NameRecord> retired = new ArrayList<>();
  private final List<NameRecord> abandoned = new ArrayList<>();

  @AutoClose
  private final DirectoryCluster cluster =
      new DirectoryCluster(
          new DirectoryAssignment(List.of(List.of(0, 1, 2)), 0, 0)
              .withEras()
              .withBase(BASE)
              .withSealed(0));

  @Test
  void erasAreCopiedFromAnyReplicaAndMergedWithoutTheBase() {
    for (int stage = 0; stage < 22; stage++) {
      retire(seal(stage % DirectoryCluster.NODES));
    }
    cluster.runFor(2_000);

    for (int node = 0; node < DirectoryCluster.NODES; node++) {
      assertHasExactlyTheRetiredNames(node);
      String runs = node == 0 ? "0-1 1-17 17-21 21-22" : "0-1 1-17 17-18 18-19 19-20 20-21 21-22";
      assertThat(files(node))
          .filteredOn(name -> name.endsWith(".names"))
          .map(name -> name.replace(".names", ""))
          .containsExactlyInAnyOrder(runs.split(" "));
    }
    NameLookupResults early =
        cluster.await(cluster.client(1).lookUpNames(generation(), fingerprints(retired), 3));
    assertThat(records(early, retired)).isEqualTo(retired.subList(0, 3 * NAMES_PER_STAGE));
  }

  @Test
  void erasAreCopiedWhileMergesAndTheFillingOfANodeWaitForTheDisk() {
    retire(seal(0));
    cluster.stallBulkWork();
    cluster.kill(2);
    DurableFiles.deleteTree(cluster.data(2));
    cluster.start(2);

    for (int stage = 1; stage < 18; stage++) {
      retire(seal(stage % 2));
    }

    assertHasExactlyTheRetiredNames(0);
    assertHasExactlyTheRetiredNames(1);
    assertThat(files(0)).as("no merge has ended").doesNotContain("1-5.names", "1-17.names");
    assertThat(files(2)).as("no part of the base was copied").isEmpty();

    assertThat(cluster.resumeBulkWork()).isPositive();
    cluster.runFor(7_000);

    assertHasExactlyTheRetiredNames(2);
    assertThat(files(0)).contains("1-17.names");
  }

  @Test
  void aPartitionThatLeavesAndReturnsAmidItsBulkWorkGetsWholeFiles() {
    retire(seal(0));
    cluster.stallBulkWork();
    for (int stage = 1; stage < 6; stage++) {
      retire(seal(0));
    }
    assertThat(files(0)).as("a merge has begun").anyMatch(name -> name.contains("merge"));

    for (List<Integer> replicas : List.of(List.of(1, 2), List.of(0, 1, 2))) {
      ForestGeneration generation = cluster.generation();
      cluster.commit(generation.with(generation.directory().withReplicas(0, replicas)));
      cluster.runFor(500);
    }
    cluster.resumeBulkWork();
    cluster.runFor(7_000);

    assertHasExactlyTheRetiredNames(0);
    assertThat(files(0)).contains("1-5.names").noneMatch(name -> name.contains("merge"));
  }

  @Test
  void aBaseAnswersLookupsOfLabelsLikeARetiredStage() {
    retire(seal(2));
    retire(seal(2));
    Label group = retired.getFirst().set().label();

    for (boolean oldest : List.of(false, true)) {
      LabelLookupResults found =
          lookUp(oldest ? StageLookupRange.oldestBefore(2) : StageLookupRange.newestBefore(2));
      assertThat(found.isRoot(0)).isTrue();
      assertThat(found.size(0)).isEqualTo(NAMES_PER_STAGE);
      assertThat(found.isRoot(1)).isFalse();
      assertThat(found.parent(1)).isEqualTo(group);
      assertThat(found.stage(1)).isEqualTo(ForestBase.STAGE);
    }
    assertThat(lookUp(StageLookupRange.newestIn(1, 2)).encode()).isEmpty();
  }

  @Test
  void aStageIsSearchedOnlyOnceTheCallerKnowsThatItIsRetired() {
    List<NameRecord> names = seal(0);
    assertThatThrownBy(() -> cluster.server(0).lookUpNames(generation(), fingerprints(names), 1))
        .isInstanceOf(RpcException.class);

    // Node 2 alone hears of it, and has nothing to answer from.
    cluster.kill(2);
    DurableFiles.deleteTree(cluster.data(2));
    retire(names, 2);
    cluster.start(2);
    NameLookupResults found =
        cluster.await(cluster.client(2).lookUpNames(generation(), fingerprints(names), 1));

    assertThat(records(found, names)).isEqualTo(names);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFilesOfAnAbandonedEpochNeverCount(boolean missesTheNewEpochs) {
    retire(seal(0));
    abandoned.addAll(seal(0));
    assertThat(stagesReportedBy(1)).isEqualTo(2);
    NodeReport.Partition oldReport = cluster.server(1).report().getFirst();
    if (missesTheNewEpochs) {
      cluster.kill(1);
    }

    beginEpoch();
    assertThat(oldReport.stagesOf(cluster.generation())).isEqualTo(1);
    retire(seal(2));
    beginEpoch();
    if (missesTheNewEpochs) {
      cluster.start(1);
    }
    cluster.runFor(1_000);

    assertHasExactlyTheRetiredNames(1);
    assertThat(files(1)).noneMatch(name -> name.startsWith("epoch-"));
  }

  @Test
  void aStageThatRetiredWhileAllReplicasWereDownIsKept() {
    retire(seal(0));
    List<NameRecord> stored = seal(0);
    abandoned.addAll(seal(0));
    IntStream.range(0, DirectoryCluster.NODES).forEach(cluster::kill);

    retire(stored);
    beginEpoch();
    beginEpoch();
    cluster.start(1);

    assertHasExactlyTheRetiredNames(1);
  }

  @Test
  void aWipedReplicaAndADamagedOneAreRepaired() throws IOException {
    for (int stage = 0; stage < 18; stage++) {
      retire(seal(0));
    }
    cluster.kill(0);
    DurableFiles.deleteTree(cluster.data(0));
    cluster.start(0);
    for (String name : List.of("0-1.names", "1-17.names")) {
      byte[] bytes = Files.readAllBytes(folder(1).resolve(name));
      bytes[bytes.length / 2] ^= 1;
      Files.write(folder(1).resolve(name), bytes);
    }

    cluster.runFor(7_000);

    assertHasExactlyTheRetiredNames(0);
    assertHasExactlyTheRetiredNames(1);
    assertThat(stagesReportedBy(0)).isEqualTo(18);
  }

  /** That node hands over all files of the next stage, and the others get time to copy them. */
  private List<NameRecord> seal(int node) {
    ForestGeneration generation = cluster.generation();
    int stage = generation.directory().sealed();
    List<NameRecord> names = oneGroup(stage);
    for (ForestFileId id : generation.directory().layout().files(generation.id(), 0, stage)) {
      Path path = cluster.data(node).resolve("finished");
      try (var file = new PagedFileWriter(path, id, "test", PagedFileWriter.Durability.TRANSIENT)) {
        // An empty name run also serves as an empty file of any other kind.
        var run = new NameRunWriter(file, generation.directory().partitioning(), names.size());
        names.stream().filter(_ -> id.kind() == Kind.NAMES).forEach(run::add);
        run.commit();
      }
      cluster.await(cluster.server(node).handOver(generation.ringEpoch(), id, path));
    }
    cluster.commit(generation.with(generation.directory().withSealed(stage + 1)));
    cluster.runFor(500);
    return names;
  }

  private void retire(List<NameRecord> names, int... onlyTold) {
    ForestGeneration generation = cluster.generation();
    DirectoryAssignment directory = generation.directory();
    cluster.commit(
        generation.with(directory.withRetired(directory.retired() + 1, generation.ringEpoch())),
        onlyTold);
    cluster.runFor(0);
    retired.addAll(names);
  }

  private void beginEpoch() {
    DirectoryAssignment directory = cluster.generation().directory();
    RingCheckpoint start =
        BASE.checkpoint()
            .startingAfter(new ForestTotals(directory.retired(), 0, 0, 0, 0, List.of()));
    cluster.commit(
        cluster.generation().restartedFrom(start).with(directory.withSealed(directory.retired())));
  }

  private List<NameRecord> oneGroup(int stage) {
    List<Label> members =
        Stream.generate(() -> new Label(random.nextLong(), random.nextLong()))
            .limit(NAMES_PER_STAGE)
            .sorted(Comparator.comparing(Label::low, Long::compareUnsigned))
            .toList();
    var set = new FirstSet(members.getFirst(), members.size());
    return members.stream()
        .map(name -> new NameRecord(name, stage, random.nextInt(1 << 30), random.nextInt(32), set))
        .toList();
  }

  private void assertHasExactlyTheRetiredNames(int node) {
    List<NameRecord> all = Stream.concat(retired.stream(), abandoned.stream()).toList();
    int endEra = cluster.generation().directory().retired();
    assertThat(
            records(cluster.server(node).lookUpNames(generation(), fingerprints(all), endEra), all))
        .isEqualTo(retired);
  }

  private LabelLookupResults lookUp(StageLookupRange range) {
    return cluster.await(cluster.client(1).lookUp(generation(), fingerprints(retired), range));
  }

  private int stagesReportedBy(int node) {
    return cluster.server(node).report().getFirst().stagesOf(cluster.generation());
  }

  private long generation() {
    return cluster.generation().id();
  }

  private Path folder(int node) {
    return new ForestFolders(cluster.data(node)).generation(generation()).resolve("0");
  }

  private List<String> files(int node) {
    return ForestFolders.list(folder(node)).stream()
        .map(file -> file.getFileName().toString())
        .toList();
  }

  private static long[] fingerprints(List<NameRecord> names) {
    return Label.flatten(names.stream().map(NameRecord::fingerprint).toList());
  }

  private static List<NameRecord> records(NameLookupResults found, List<NameRecord> asked) {
    return IntStream.range(0, asked.size())
        .filter(found::isFound)
        .mapToObj(i -> found.record(i, asked.get(i).fingerprint()))
        .toList();
  }
}
