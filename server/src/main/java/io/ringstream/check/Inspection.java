package io.ringstream.check;

import io.ringstream.config.StartFailure;
import io.ringstream.consensus.LogFiles;
import io.ringstream.directory.ForestFolders;
import io.ringstream.disk.CheckedFile;
import io.ringstream.disk.DamagedFile;
import io.ringstream.disk.Durably;
import io.ringstream.forest.DamagedPage;
import io.ringstream.forest.ForestFileId;
import io.ringstream.forest.Journal;
import io.ringstream.forest.PagedFile;
import io.ringstream.net.Wire;
import io.ringstream.node.Identity;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.HistoryLog;
import io.ringstream.plan.Plan;
import io.ringstream.shard.ShardMachine;
import io.ringstream.shard.index.RunFile;
import io.ringstream.store.SegmentFile;
import io.ringstream.store.Span;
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

/**
 * One pass over a node's folder.
 *
 * <pre>
 * identity, plan, lock, probe
 * control/log/…                      a Raft log, its vote and its snapshot
 * history/orders/…, history/audit/…  settled orders, and the audit log
 * shard-N/log/…, links/…, purged     the same, and the segments up to that snapshot
 * shard-N/index/…                    the index of those segments
 * stages/G-S.journal                 stage S of generation G, while it is in the ring
 * forest/G/P/                        partition P of the directory of generation G
 * </pre>
 */
public final class Inspection {
  private static final String SHARD_PREFIX = "shard-";
  private static final String ONLY_COPY =
      "This was the only copy: keep the folder as it is, and restore a backup into a new cluster.";

  private final Path data;
  private final List<Report.Damage> damage = new ArrayList<>();
  private @Nullable Plan plan;
  private int files;
  private long bytes;

  private interface Check {
    void on(Path file) throws IOException;
  }

  private Inspection(Path data) {
    this.data = data;
  }

  /** Throws {@link StartFailure} if that is no node's folder, or its node is running. */
  public static Report of(Path data) throws IOException {
    if (!Files.exists(data.resolve("lock"))) {
      throw new StartFailure(
          "No node has used " + data + ": name the folder that a node's data setting names.");
    }
    try (var lock = FileChannel.open(data.resolve("lock"))) {
      if (lock.tryLock(0, Long.MAX_VALUE, true) == null) {
        throw new StartFailure("A node is using " + data + ": stop it first.");
      }
      return new Inspection(data).run();
    }
  }

  private Report run() throws IOException {
    check(
        data.resolve("identity"),
        Identity::read,
        "If you are sure that the folder is this node's, delete that file and start the node.");
    check(
        data.resolve("plan"),
        file -> plan = Wire.decodeStored(CheckedFile.read(file, Briefing.MAGIC), Plan.class),
        "Start the node: control sends it the plan again.");
    checkLog(data.resolve("control"), Plan.CONTROL_GROUP, _ -> {});
    for (Path folder : list(data)) {
      String name = folder.getFileName().toString();
      if (name.matches(SHARD_PREFIX + "\\d{1,9}")) {
        checkShard(folder, Integer.parseInt(name.substring(SHARD_PREFIX.length())));
      }
    }
    for (Path log : list(data.resolve("history"))) {
      for (Path file : list(log)) {
        if (!file.toString().endsWith(Durably.TEMPORARY_SUFFIX)) {
          check(
              file,
              it -> CheckedFile.read(it, HistoryLog.MAGIC),
              remedy(Plan.CONTROL_GROUP, "Start the node: it copies that file from another node."));
        }
      }
    }
    for (Path journal : list(data.resolve("stages"))) {
      // A node that starts deletes what it had exported.
      if (Files.isRegularFile(journal)) {
        check(
            journal,
            Inspection::checkJournal,
            "Start the node: the journal is copied again, or rebuilt from the links.");
      }
    }
    for (Path generation : numbered(new ForestFolders(data).forest())) {
      for (Path partition : numbered(generation)) {
        checkPartition(partition, numberOf(generation), (int) numberOf(partition));
      }
    }
    return new Report(files, bytes, List.copyOf(damage));
  }

  private void checkPartition(Path folder, long generation, int partition) throws IOException {
    for (Path path : list(folder)) {
      Optional<ForestFileId> id =
          ForestFileId.parse(generation, partition, path.getFileName().toString());
      if (id.isPresent()) {
        check(
            path,
            file -> checkPages(file, id.get()),
            "Delete that file and start the node: it is copied again, or rebuilt from the links.");
      }
    }
  }

  private static void checkPages(Path path, ForestFileId id) throws DamagedFile {
    try (var file = new PagedFile(path, id)) {
      file.verify();
    } catch (DamagedPage _) {
      throw new DamagedFile(path, "a page is missing, or its checksum is wrong");
    }
  }

  private static List<Path> numbered(Path folder) throws IOException {
    return list(folder).stream()
        .filter(path -> path.getFileName().toString().matches("\\d{1,9}"))
        .toList();
  }

  private static long numberOf(Path folder) {
    return Long.parseLong(folder.getFileName().toString());
  }

  private void checkShard(Path folder, int shard) throws IOException {
    var snapshotEnds = new ArrayList<Long>();
    checkLog(folder, shard, snapshot -> snapshotEnds.add(ShardMachine.endOf(snapshot)));
    check(
        folder.resolve("purged"),
        file -> CheckedFile.read(file, ShardMachine.PURGED_MAGIC),
        "Start the node: it goes through its cuts again.");
    for (Path file : list(folder.resolve("index"))) {
      if (RunFile.isRun(file)) {
        check(
            file,
            RunFile::check,
            "Delete that file and start the node: it indexes those links again.");
      }
    }
    int foundBefore = damage.size();
    var spans = new ArrayList<Span>();
    for (Path file : list(folder.resolve("links"))) {
      if (SegmentFile.isClosedSegment(file)) {
        check(
            file,
            segment -> spans.add(SegmentFile.check(segment).span()),
            remedy(shard, "Delete that file and start the node: it fetches those links again."));
      }
    }
    long end = snapshotEnds.stream().reduce(0L, Math::max);
    long reached = reach(spans);
    if (reached < end && damage.size() == foundBefore) {
      damage.add(
          new Report.Damage(
              "%s lacks the segment that starts at link %d."
                  .formatted(folder.resolve("links"), reached),
              remedy(shard, "Start the node: it fetches those links from another copy.")));
    }
  }

  private void checkLog(Path seat, int group, Consumer<byte[]> snapshots) throws IOException {
    String remedy =
        remedy(
            group,
            "See that the other nodes are up, then delete %s and start the node: it is copied again."
                .formatted(seat));
    for (Path folder : LogFiles.foldersIn(seat.resolve("log"))) {
      int foundBefore = damage.size();
      for (Path file : list(folder.resolve(LogFiles.SNAPSHOTS))) {
        if (LogFiles.isSnapshot(file)) {
          check(file, snapshot -> snapshots.accept(LogFiles.readSnapshot(snapshot)), remedy);
        }
      }
      for (Path file : list(folder.resolve(LogFiles.ENTRIES))) {
        if (LogFiles.holdsEntries(file)) {
          check(file, LogFiles::checkEntries, remedy);
        }
      }
      check(folder.resolve(LogFiles.VOTE), LogFiles::checkVote, remedy);
      check(folder.resolve(LogFiles.MEMBERS), LogFiles::checkMembers, remedy);
      if (damage.size() == foundBefore) {
        attempt(folder, LogFiles::checkComplete, remedy);
      }
    }
  }

  private static void checkJournal(Path file) throws IOException {
    try (var journal = new Journal(file)) {
      long sound = journal.verify().bytes();
      if (sound < Files.size(file)) {
        throw new DamagedFile(
            file, "only " + sound + " of its " + Files.size(file) + " bytes are sound");
      }
    }
  }

  /** How far the spans cover the positions from 0 on, without a hole. */
  private static long reach(List<Span> spans) {
    long reached = 0;
    for (Span span : spans.stream().sorted(Comparator.comparingLong(Span::from)).toList()) {
      reached = span.from() <= reached ? Math.max(reached, span.to()) : reached;
    }
    return reached;
  }

  /** Without a sound plan, nobody can tell whether there are other copies. */
  private String remedy(int group, String ifCopied) {
    if (plan == null) {
      return "If the cluster has only this node, restore a backup. Otherwise: " + ifCopied;
    }
    boolean alone = plan.groups().contains(group) && plan.placement(group).holders().size() == 1;
    return alone ? ONLY_COPY : ifCopied;
  }

  private void check(Path file, Check check, String remedy) throws IOException {
    if (Files.exists(file)) {
      files++;
      bytes += Files.size(file);
      attempt(file, check, remedy);
    }
  }

  private void attempt(Path path, Check check, String remedy) throws IOException {
    try {
      check.on(path);
    } catch (DamagedFile damaged) {
      damage.add(new Report.Damage(damaged.getMessage() + ".", remedy));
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
