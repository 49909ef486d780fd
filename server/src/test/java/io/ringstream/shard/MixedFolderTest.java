package io.ringstream.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.migration.LocalMigrations;
import io.ringstream.model.Chunks;
import io.ringstream.model.search.SearchKeys;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.RaftReplicaHandle;
import io.ringstream.platform.raft.RecoveryEpoch;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.platform.raft.ReplicatedStateMachine;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.StringExpr;
import io.ringstream.shard.index.IndexFiles;
import io.ringstream.shard.index.IndexRun;
import io.ringstream.shard.index.Indexer;
import io.ringstream.shard.index.PairCounter;
import io.ringstream.shard.index.PairCounts;
import io.ringstream.shard.state.AppendResult;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.Stores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * A replica's folder is kept before and after each of three jobs. It is then opened with some files
 * from one of those moments and the rest from another, as a slow copy or a restore leaves them.
 */
class MixedFolderTest {
  private static final int CHUNK = 250;
  private static final int SEGMENT = 2_000;
  private static final int LINKS = 3 * SEGMENT;
  private static final Indexer.Settings INDEXING = new Indexer.Settings(1, 100_000, SEGMENT, 500);
  private static final String HUB = "hub";

  /** The first two touch only late links. The third also moves the earliest time of the others. */
  private static final List<JobSpec> JOBS =
      List.of(
          job(Job.Kind.CUT, "late-cut"),
          job(Job.Kind.TAGGING, "late-tag"),
          job(Job.Kind.CUT, "first"));

  private static final List<Map<String, byte[]>> MOMENTS = new ArrayList<>();

  @BeforeAll
  static void live() throws IOException {
    for (int jobs = 0; jobs <= JOBS.size(); jobs++) {
      try (var replica = new Replica(jobs == 0 ? Map.of() : MOMENTS.getLast())) {
        replica.purgeThrough(jobs);
        replica.index();
        MOMENTS.add(replica.files());
      }
    }
    for (String kind : List.of(".side", ".late.index", "/pairs/", "/late-pairs/")) {
      assertThat(MOMENTS.getLast().keySet()).anyMatch(name -> name.contains(kind));
    }
  }

  @Test
  void aFolderOfOneMomentKeepsItsPurgesAndAllItsFiles() throws IOException {
    for (int jobs = 1; jobs <= JOBS.size(); jobs++) {
      try (var replica = new Replica(MOMENTS.get(jobs))) {
        assertThat(replica.machine.purgedThrough()).isEqualTo(jobs);
        assertThat(replica.files().keySet()).isEqualTo(MOMENTS.get(jobs).keySet());
      }
    }
  }

  @Test
  void anyMixOfTwoMomentsHasTheRightLinksOrAGap() throws IOException {
    int withoutGaps = 0;
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed * 0x9e3779b97f4a7c15L);
      int later = random.nextInt(1, MOMENTS.size());
      try (var replica =
          new Replica(mix(MOMENTS.get(random.nextInt(later)), MOMENTS.get(later), random))) {
        replica.purgeThrough(later);
        replica.assertHolds(linksAfter(later), "seed " + seed);
        withoutGaps += replica.machine.store().gaps().isEmpty() ? 1 : 0;
      }
    }
    assertThat(withoutGaps).isGreaterThan(100);
  }

  @Test
  void theScrubDeletesDamagedCountsOfPairs() throws IOException {
    try (var replica = new Replica(MOMENTS.getLast())) {
      Map<String, byte[]> counts =
          Maps.filterKeys(replica.files(), name -> name.contains("pairs/"));
      for (var file : counts.entrySet()) {
        // The byte is in the checksum of the last block, which the footer follows.
        file.getValue()[file.getValue().length - 70] ^= 1;
        Files.write(replica.disk.getPath(file.getKey()), file.getValue());
      }

      var scrubber = new ReplicaScrubber(0, replica.machine, Duration.ZERO, 0);
      IntStream.range(0, 20).forEach(scrubber::step);

      assertThat(replica.files().keySet()).doesNotContainAnyElementsOf(counts.keySet());
    }
  }

  @Test
  void olderSegmentsAreNoticedByTheTwoRecordsOfAFolderAtTheFirstLevel() throws IOException {
    var mixed = new TreeMap<>(MOMENTS.get(1));
    try (var replica = new Replica(MOMENTS.getLast())) {
      replica.machine.listPurgedFiles();
      replica.machine.notePurged(JOBS.size());
      Files.move(replica.folder.resolve("purged"), replica.folder.resolve("purged-files"));
      ChecksummedFile.write(
          replica.folder.resolve("purged"),
          ShardStateMachine.PURGED_MAGIC,
          ByteBuffer.allocate(Long.BYTES).putLong(JOBS.size()).array());
      try (var restarted = new Replica(replica.files())) {
        assertThat(restarted.machine.purgedThrough()).isEqualTo(JOBS.size());
      }
      mixed.putAll(Maps.filterKeys(replica.files(), name -> name.contains("purged")));
    }

    try (var replica = new Replica(mixed)) {
      assertThat(replica.machine.purgedThrough()).isZero();
    }
  }

  @Test
  void anOlderIndexThatAnEarlierReleaseListedOnTrustIsBuiltAgain() throws IOException {
    for (int older = 0; older < JOBS.size(); older++) {
      try (var replica = new Replica(listedOnTrust(MOMENTS.getLast(), MOMENTS.get(older)))) {
        assertThat(replica.machine.purgedThrough()).isEqualTo(JOBS.size());
        IndexRun first = requireNonNull(replica.machine.index().sourceAt(0).run());
        assertThat(replica.namesIn(first)).contains("first-0");
        assertThat(replica.machine.index().isDoubtful(first)).isTrue();
        assertThat(replica.machine.pairCounts().windows()).isEmpty();

        replica.purgeThrough(JOBS.size());
        replica.index();

        assertThat(replica.machine.index().unindexed(LINKS)).isZero();
        assertThat(replica.machine.pairCounts().windows()).isNotEmpty();
        replica.assertHolds(linksAfter(JOBS.size()), "index of moment " + older);
      }
    }
  }

  /** The review after an upgrade finds such links, and has the jobs purged again. */
  @Test
  void whatWasBuiltFromOlderLinksGoesWhenTheyArePurgedAgain() throws IOException {
    try (var replica = new Replica(listedOnTrust(MOMENTS.getFirst(), Map.of()))) {
      replica.index();
      assertThat(replica.machine.purgedThrough()).isEqualTo(JOBS.size());
      assertThat(replica.machine.pairCounts().windows()).isNotEmpty();

      replica.machine.notePurged(0);
      replica.purgeThrough(JOBS.size());
      replica.index();

      assertThat(replica.machine.index().unindexed(LINKS)).isZero();
      replica.assertHolds(linksAfter(JOBS.size()), "purged again");
    }
  }

  /** The links of one moment with the index of another, all of it recorded as purged. */
  private static Map<String, byte[]> listedOnTrust(
      Map<String, byte[]> links, Map<String, byte[]> index) throws IOException {
    var mixed = new TreeMap<>(Maps.filterKeys(links, name -> !name.matches(".*(index|purged.*)")));
    mixed.putAll(Maps.filterKeys(index, name -> name.endsWith(".index")));
    try (var replica = new Replica(mixed)) {
      for (String name : replica.files().keySet()) {
        if (name.contains("pairs/")) {
          IndexFiles.writeAsEarlierRelease(replica.disk.getPath(name));
        }
      }
      replica.machine.listPurgedFiles();
      replica.machine.notePurged(JOBS.size());
      return replica.files();
    }
  }

  /** In half of the mixes, a file that only one moment has is always there, as after {@code cp}. */
  private static Map<String, byte[]> mix(
      Map<String, byte[]> older, Map<String, byte[]> newer, Random random) {
    boolean keepsAll = random.nextBoolean();
    var mixed = new TreeMap<String, byte[]>();
    for (String name : Sets.union(older.keySet(), newer.keySet())) {
      byte[] bytes = (random.nextBoolean() ? older : newer).get(name);
      if (bytes != null || keepsAll) {
        mixed.put(name, bytes != null ? bytes : older.getOrDefault(name, newer.get(name)));
      }
    }
    // As a replica does that knows itself to be a copy, some of the mixes purge all jobs again.
    if (random.nextInt(4) == 0) {
      mixed.remove("/shard/purged");
    }
    return mixed;
  }

  private static JobSpec job(Job.Kind kind, String prefix) {
    var formula =
        new Formula.Related(
            new StringExpr.Field(StringExpr.Name.DST),
            Formula.Relation.CONTAINS,
            new StringExpr.Literal(prefix));
    return new JobSpec(
        kind, prefix, "true", formula, kind == Job.Kind.TAGGING ? "t" : null, "desk", 0);
  }

  private static NavigableMap<Long, Link> linksAfter(int jobs) {
    var links = new TreeMap<Long, Link>();
    for (long at = 0; at < LINKS; at++) {
      boolean isLate = at % CHUNK == 7;
      String kind =
          isLate
              ? JOBS.get((int) (at / CHUNK % JOBS.size())).id()
              : (at % SEGMENT < 5 ? "first" : "usual");
      Instant time = Instant.ofEpochSecond(at).plus(Duration.ofDays(isLate ? 0 : 9));
      List<String> tags = jobs >= 2 && kind.equals("late-tag") ? List.of("t") : List.of();
      if (!(jobs >= 1 && kind.equals("late-cut")) && !(jobs >= 3 && kind.equals("first"))) {
        links.put(at, new Link(HUB, kind + "-" + at % 40, time, "s", tags));
      }
    }
    return links;
  }

  /** Its log has the snapshot in one file, and repeats all links that follow it. */
  private static final class Replica implements AutoCloseable, ReplicatedLog.Factory {
    private final FileSystem disk = Jimfs.newFileSystem(Configuration.unix());
    private final Path folder = disk.getPath("/shard");
    private final Path snapshotFile = folder.resolve("snapshot");
    private final ManualEventLoop loop = new ManualEventLoop();
    private final ShardStateMachine machine = new ShardStateMachine(folder, 1);
    private final RaftReplicaHandle<List<AppendResult>, ShardStateMachine> handle =
        new RaftReplicaHandle<>(0, folder, Long.MAX_VALUE, this, loop, () -> machine);

    Replica(Map<String, byte[]> files) throws IOException {
      for (var file : files.entrySet()) {
        Path path = disk.getPath(file.getKey());
        Files.createDirectories(path.getParent());
        Files.write(path, file.getValue());
      }
      machine.open(files.get(snapshotFile.toString()));
      NavigableMap<Long, Link> sent = linksAfter(0);
      for (long at = machine.store().end(); at < LINKS; at += CHUNK) {
        if (at > 0 && at % SEGMENT == 0) {
          DurableFiles.write(snapshotFile, machine.snapshot());
        }
        machine.store().append(Chunks.pack(List.copyOf(sent.subMap(at, at + CHUNK).values())));
        machine.store().commit();
      }
      handle.take(List.of(0), RecoveryEpoch.FIRST);
      loop.runFor(0);
    }

    @Override
    public <R> ReplicatedLog<R> open(
        int group,
        Path log,
        List<Integer> members,
        RecoveryEpoch epoch,
        long snapshotBytes,
        ReplicatedStateMachine<R> opened) {
      return new LoneLog<>(opened, () -> {});
    }

    void purgeThrough(int jobs) throws IOException {
      ClusterMetadata metadata = TestMetadata.founding(1);
      for (int job = 1; job <= jobs; job++) {
        var done = new JobRecord.Done(2L * job, 1, 0, false);
        metadata =
            metadata.with(
                new JobRecord(job, JOBS.get(job - 1), 2L * job - 1, new long[] {LINKS}, done));
      }
      MetadataCache cache =
          TestMetadata.metadataCache(Files.createDirectory(disk.getPath("/node")), metadata);
      var rpc = new LoopRpc(new ManualRpc(), loop);
      new ReplicaMaintenance(
          0,
          folder,
          rpc,
          cache,
          handle,
          handle.taken().orElseThrow(),
          Duration.ofDays(1),
          INDEXING,
          DiskLedger.unlimited(),
          new LocalMigrations(rpc, cache));
      loop.runFor(3_000);
      // A segment without its side file is kept as damaged, and no other replica replaces it here.
      if (machine.store().damagedBytes() == 0) {
        assertThat(machine.purgedThrough()).isEqualTo(jobs);
      }
      if (jobs > 0) {
        DurableFiles.write(snapshotFile, machine.snapshot());
      }
    }

    void index() {
      new Indexer(
          loop,
          machine.store(),
          machine.index(),
          INDEXING,
          DiskLedger.unlimited(),
          new Indexer.Copies() {});
      new PairCounter(
          loop,
          machine.store(),
          machine.pairCounts(),
          INDEXING,
          DiskLedger.unlimited(),
          () -> true);
      loop.runFor(10_000);
    }

    Map<String, byte[]> files() throws IOException {
      var files = new TreeMap<String, byte[]>();
      try (Stream<Path> tree = Files.walk(folder)) {
        for (Path file : tree.filter(Files::isRegularFile).toList()) {
          files.put(file.toString(), Files.readAllBytes(file));
        }
      }
      return files;
    }

    void assertHolds(NavigableMap<Long, Link> expected, String mix) {
      for (var segment : machine.store().segments()) {
        assertThat(describe(Stores.linksIn(machine.store(), segment.span())))
            .as("links, " + mix)
            .isEqualTo(describe(within(segment.span(), expected)));
      }
      for (long at = 0; at < LINKS; at = machine.index().sourceAt(at).span().to()) {
        IndexRun run = machine.index().sourceAt(at).run();
        if (run != null) {
          assertThat(namesIn(run))
              .as("names, " + mix)
              .isEqualTo(
                  within(run.span(), expected).values().stream()
                      .flatMap(link -> Stream.of(link.src(), link.dst()))
                      .collect(Collectors.toSet()));
        }
      }
      for (PairCounts.Window window : machine.pairCounts().windows()) {
        long fromMillis = window.late() == null ? window.main().earliestMillis() : 0;
        assertThat(neighborsIn(window))
            .as("pairs, " + mix)
            .isEqualTo(
                within(window.main().span(), expected).values().stream()
                    .filter(link -> link.time().toEpochMilli() >= fromMillis)
                    .map(Link::dst)
                    .collect(Collectors.toCollection(HashMultiset::create)));
      }
    }

    private Set<String> namesIn(IndexRun run) {
      var names = new HashSet<String>();
      machine
          .index()
          .read(
              run,
              cursor -> {
                for (boolean more = cursor.seek(new byte[] {SearchKeys.AFTER_SECOND_KEYS});
                    more;
                    more = cursor.next()) {
                  names.add(new String(cursor.key(), UTF_8));
                }
              });
      return names;
    }

    private Multiset<String> neighborsIn(PairCounts.Window window) {
      var query = new PairCounts.Query(HUB, "", null, 1 << 20);
      var pairs =
          new ArrayList<>(
              machine.pairCounts().readMain(window.main(), query).orElseThrow().pairs());
      if (window.late() != null) {
        pairs.addAll(machine.pairCounts().readLate(window.late(), query).orElseThrow().pairs());
      }
      Multiset<String> neighbors = HashMultiset.create();
      pairs.forEach(pair -> neighbors.add(pair.neighbor(), pair.links()));
      return neighbors;
    }

    /** A stored tag also names its job, so only its presence is compared. */
    private static Map<Long, String> describe(Map<Long, Link> links) {
      return Maps.transformValues(
          links, link -> link.dst() + (link.tags().isEmpty() ? "" : " tagged"));
    }

    private static Map<Long, Link> within(PositionRange span, NavigableMap<Long, Link> links) {
      return links.subMap(span.from(), span.to());
    }

    @Override
    public void close() throws IOException {
      machine.close();
      disk.close();
    }
  }
}
