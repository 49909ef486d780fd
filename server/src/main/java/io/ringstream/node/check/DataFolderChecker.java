package io.ringstream.node.check;

import io.ringstream.directory.ForestFolders;
import io.ringstream.forest.file.CorruptPageException;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.metadata.ArchiveLog;
import io.ringstream.metadata.AuditMark;
import io.ringstream.metadata.ClusterId;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobAndAuditArchive;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.ReplicaPlacement;
import io.ringstream.node.DataFolderIdentity;
import io.ringstream.node.StoredFile;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.config.StartupException;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.raft.LogRecovery;
import io.ringstream.platform.raft.RaftLogVerifier;
import io.ringstream.platform.raft.RaftReplicaHandle;
import io.ringstream.shard.dedup.ProducerArchive;
import io.ringstream.shard.dedup.ProducerCalendar;
import io.ringstream.shard.dedup.SpillRange;
import io.ringstream.shard.index.IndexRunFile;
import io.ringstream.shard.index.PairCounts;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.SegmentFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Verifies a node's data folder in one pass. {@link StoredFile} lists what it holds. */
public final class DataFolderChecker {
  private static final String SHARD_PREFIX = "shard-";
  private static final String ONLY_REPLICA =
      "This was the only replica: keep the folder as it is, and restore a backup into a new cluster.";

  private static final String MAYBE_ONLY_REPLICA =
      "The cluster was growing, so this may be the only complete replica: keep a copy of the whole folder, and restore a backup unless the other nodes have finished copying it. If they have: ";
  private static final String PLAN_REMEDY =
      "Start the node: the controller sends it the metadata again.";

  private final Path data;
  private final List<CheckReport.Damage> damage = new ArrayList<>();
  private @Nullable DataFolderIdentity identity;
  private @Nullable ClusterMetadata metadata;
  private int files;
  private long bytes;

  private interface Check {
    void on(Path file) throws IOException;
  }

  private DataFolderChecker(Path data) {
    this.data = data;
  }

  /** Throws {@link StartupException} if that is no node's folder, or its node is running. */
  public static CheckReport of(Path data) throws IOException {
    if (!Files.exists(data.resolve("lock"))) {
      throw new StartupException(
          "No node has used " + data + ": name the folder that a node's data setting names.");
    }
    try (var lock = FileChannel.open(data.resolve("lock"))) {
      if (lock.tryLock(0, Long.MAX_VALUE, true) == null) {
        throw new StartupException("A node is using " + data + ": stop it first.");
      }
      return new DataFolderChecker(data).run();
    }
  }

  private CheckReport run() throws IOException {
    for (var small : StoredFile.smallOnesIn(data).entrySet()) {
      StoredFile kind = small.getValue();
      check(
          small.getKey(),
          kind == StoredFile.IDENTITY ? it -> identity = DataFolderIdentity.read(it) : kind::verify,
          kind.remedy());
    }
    check(
        data.resolve("plan"),
        file ->
            metadata =
                CborCodec.decodeStored(
                    ChecksummedFile.read(file, MetadataCache.MAGIC), ClusterMetadata.class),
        PLAN_REMEDY);
    checkLog(data.resolve("control"), ClusterMetadata.CONTROLLER_GROUP, _ -> {});
    for (Path folder : list(data)) {
      String name = folder.getFileName().toString();
      if (name.matches(SHARD_PREFIX + "\\d{1,9}")) {
        checkShard(folder, Integer.parseInt(name.substring(SHARD_PREFIX.length())));
      }
    }
    int foundBefore = damage.size();
    for (Path log : list(data.resolve("history"))) {
      for (Path file : list(log)) {
        if (!file.toString().endsWith(DurableFiles.TEMPORARY_SUFFIX)) {
          check(
              file,
              it -> ChecksummedFile.read(it, ArchiveLog.MAGIC),
              remedy(
                  ClusterMetadata.CONTROLLER_GROUP,
                  "Move that file out of the folder, and start the node: it fetches or writes it again."));
        }
      }
    }
    if (metadata != null && damage.size() == foundBefore) {
      checkArchive(metadata.jobs().retired());
    }
    for (Path generation : numbered(new ForestFolders(data).forest())) {
      for (Path partition : numbered(generation)) {
        checkPartition(partition, numberOf(generation), (int) numberOf(partition));
      }
    }
    findMissing();
    return new CheckReport(files, bytes, List.copyOf(damage));
  }

  private void findMissing() throws IOException {
    if (Files.notExists(data.resolve("identity"))) {
      missing(
          data.resolve("identity"),
          "If you are sure that the folder is this node's, start the node.");
    }
    if (Files.notExists(data.resolve("plan")) && Files.exists(data.resolve(ClusterId.FILE))) {
      missing(data.resolve("plan"), PLAN_REMEDY);
    }
    if (identity == null || metadata == null) {
      return;
    }
    // Releases before 0.3 did not all write that file.
    if (metadata.inheritance().migration().hasBegun()
        && Files.notExists(data.resolve(ClusterId.FILE))) {
      missing(data.resolve(ClusterId.FILE), "Start the node: it repairs that.");
    }
    var expected = new MissingFiles(data, identity.node(), metadata);
    for (int group : metadata.placements().groups()) {
      Path replica =
          data.resolve(
              group == ClusterMetadata.CONTROLLER_GROUP ? "control" : SHARD_PREFIX + group);
      if (expected.lacksLogOf(group, replica)) {
        missing(
            Files.exists(replica) ? replica.resolve("log") : replica,
            remedy(
                group, "See that the other nodes are up, and start the node: it is copied again."));
      }
    }
    damage.addAll(expected.ofTheForest());
  }

  /** Jobs leave the metadata only once every member has them in its archive. */
  private void checkArchive(int retiredJobs) throws IOException {
    var archive = new JobAndAuditArchive(data.resolve("history"));
    long archived = archive.jobs().last();
    if (archived < retiredJobs) {
      archiveLacks("the jobs %d to %d".formatted(archived + 1, retiredJobs));
    }
    if (archive.audit().last() < new AuditMark(data.resolve(AuditMark.FILE)).number()) {
      archiveLacks("entries of the audit log from %d on".formatted(archive.audit().last() + 1));
    }
  }

  private void archiveLacks(String records) {
    damage.add(
        new CheckReport.Damage(
            data.resolve("history") + " lacks " + records + ".",
            remedy(
                ClusterMetadata.CONTROLLER_GROUP,
                "Start the node: it copies them from another node.")));
  }

  private void missing(Path path, String remedy) {
    damage.add(new CheckReport.Damage(path + " is missing.", remedy));
  }

  private void checkPartition(Path folder, long generation, int partition) throws IOException {
    for (Path path : list(folder)) {
      Optional<ForestFileId> id = ForestFolders.idOf(generation, partition, path);
      if (id.isPresent()) {
        check(
            path,
            file -> checkPages(file, id.get()),
            "Delete that file and start the node: it is copied again, or rebuilt from the links.");
      }
    }
  }

  private static void checkPages(Path path, ForestFileId id) throws CorruptFileException {
    try (var file = new PagedFile(path, id)) {
      file.verify();
    } catch (CorruptPageException _) {
      throw new CorruptFileException(path, "a page is missing, or its checksum is wrong");
    }
  }

  private static List<Path> numbered(Path folder) throws IOException {
    return list(folder).stream()
        .filter(path -> path.getFileName().toString().matches("\\d{1,18}"))
        .toList();
  }

  private static long numberOf(Path folder) {
    return Long.parseLong(folder.getFileName().toString());
  }

  private void checkShard(Path folder, int shard) throws IOException {
    var snapshotEnds = new ArrayList<Long>();
    var snapshotSpills = new ArrayList<ProducerCalendar.Spills>();
    checkLog(
        folder,
        shard,
        snapshot -> {
          snapshotEnds.add(ShardStateMachine.endOf(snapshot));
          snapshotSpills.add(ShardStateMachine.spillsOf(snapshot));
        });
    checkProducers(folder.resolve(ProducerArchive.FOLDER), shard, snapshotSpills);
    var indexFiles = new ArrayList<>(list(folder.resolve("index")));
    for (String name : PairCounts.FOLDERS) {
      indexFiles.addAll(list(folder.resolve(name)));
    }
    for (Path file : indexFiles) {
      if (IndexRunFile.isRun(file)) {
        check(
            file,
            IndexRunFile::check,
            "Delete that file and start the node: it indexes those links again.");
      }
    }
    int foundBefore = damage.size();
    var spans = new ArrayList<PositionRange>();
    for (Path file : list(folder.resolve("links"))) {
      if (SegmentFile.isClosedSegment(file)) {
        check(
            file,
            segment -> spans.add(SegmentFile.check(segment).span()),
            remedy(shard, "Delete that file and start the node: it fetches those links again."));
      } else if (SegmentFile.isSideFile(file)) {
        count(file);
      }
    }
    long end = snapshotEnds.stream().reduce(0L, Math::max);
    long reached = reach(spans);
    if (reached < end && damage.size() == foundBefore) {
      damage.add(
          new CheckReport.Damage(
              "%s lacks the segment that starts at link %d."
                  .formatted(folder.resolve("links"), reached),
              keepsOwnCopy(folder)
                  ? "Start the node: it fetches those links, or restores what it can from aside/ and from files that end in .damaged. Do not delete those."
                  : remedy(shard, "Start the node: it fetches those links from another replica.")));
    }
  }

  private void checkProducers(Path folder, int shard, List<ProducerCalendar.Spills> ofSnapshots)
      throws IOException {
    String remedy =
        isAlone(shard)
            ? "No link is lost. Start the node, and follow the warning in its status."
            : "Start the node: it fetches those producers from another replica.";
    for (Path file : list(folder)) {
      Optional<SpillRange> range = SpillRange.ofFile(file);
      if (range.isPresent()) {
        check(file, it -> checkPages(it, range.get().pagesId()), remedy);
      }
    }
    if (!ofSnapshots.isEmpty()
        && ofSnapshots.stream().noneMatch(spills -> ProducerArchive.hasFilesFor(folder, spills))) {
      damage.add(new CheckReport.Damage(folder + " lacks a file.", remedy));
    }
  }

  private static boolean keepsOwnCopy(Path shard) throws IOException {
    return !list(shard.resolve(RaftReplicaHandle.ASIDE)).isEmpty()
        || list(shard.resolve("links")).stream().anyMatch(it -> it.toString().endsWith(".damaged"));
  }

  private void checkLog(Path replicaHandle, int group, Consumer<byte[]> snapshots)
      throws IOException {
    String remedy =
        remedy(
            group,
            "See that the other nodes are up, then delete %s and start the node: it is copied again."
                .formatted(replicaHandle));
    for (Path folder : RaftLogVerifier.foldersIn(replicaHandle.resolve("log"))) {
      int foundBefore = damage.size();
      for (Path file : list(RaftLogVerifier.snapshotsIn(folder))) {
        if (RaftLogVerifier.isSnapshot(file)) {
          check(file, snapshot -> snapshots.accept(RaftLogVerifier.readSnapshot(snapshot)), remedy);
        }
      }
      for (Path file : list(folder.resolve(RaftLogVerifier.ENTRIES))) {
        count(file);
      }
      if (damage.size() == foundBefore) {
        attempt(folder, own -> checkEntries(own, group), remedy);
      }
    }
  }

  private void checkEntries(Path folder, int group) throws IOException {
    LogRecovery recovery = LogRecovery.plan(folder, isAlone(group));
    if (group == ClusterMetadata.CONTROLLER_GROUP
        && isAlone(group)
        && recovery.mayHaveLostItsLastEntry()) {
      damage.add(
          new CheckReport.Damage(
              "The last entry of the log in " + folder + " is incomplete or may be missing.",
              LogRecovery.LAST_ENTRY_REMEDY));
    }
    for (CorruptFileException minor : recovery.repairable()) {
      damage.add(
          new CheckReport.Damage(minor.getMessage() + ".", "Start the node: it repairs that."));
    }
  }

  /** How far the spans cover the positions from 0 on, without a hole. */
  private static long reach(List<PositionRange> spans) {
    long reached = 0;
    for (PositionRange span :
        spans.stream().sorted(Comparator.comparingLong(PositionRange::from)).toList()) {
      reached = span.from() <= reached ? Math.max(reached, span.to()) : reached;
    }
    return reached;
  }

  /** Without undamaged metadata, nobody can tell whether there are other replicas. */
  private String remedy(int group, String ifCopied) {
    if (metadata == null) {
      return "If the cluster has only this node, restore a backup. Otherwise: " + ifCopied;
    }
    if (isAlone(group)) {
      return ONLY_REPLICA;
    }
    return isGrowingFromHere(group) ? MAYBE_ONLY_REPLICA + ifCopied : ifCopied;
  }

  /** A joiner counts as a member as soon as the next one is added, though it may have nothing. */
  private boolean isGrowingFromHere(int group) {
    if (metadata == null || !metadata.placements().groups().contains(group)) {
      return false;
    }
    ReplicaPlacement placement = metadata.placements().placement(group);
    return !placement.isAtRest()
        && placement.members().size() < ClusterMetadata.REPLICAS
        && (identity == null || placement.members().contains(identity.node()));
  }

  private boolean isAlone(int group) {
    return metadata != null
        && metadata.placements().groups().contains(group)
        && metadata.placements().placement(group).holders().size() == 1;
  }

  private void check(Path file, Check check, String remedy) throws IOException {
    if (Files.exists(file)) {
      count(file);
      attempt(file, check, remedy);
    }
  }

  private void count(Path file) throws IOException {
    files++;
    bytes += Files.size(file);
  }

  private void attempt(Path path, Check check, String remedy) throws IOException {
    try {
      check.on(path);
    } catch (CorruptFileException damaged) {
      damage.add(new CheckReport.Damage(damaged.getMessage() + ".", remedy));
    }
  }

  private static List<Path> list(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> children = Files.list(folder)) {
      return children.sorted().toList();
    }
  }
}
