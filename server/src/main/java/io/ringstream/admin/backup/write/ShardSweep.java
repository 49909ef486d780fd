package io.ringstream.admin.backup.write;

import io.ringstream.backup.format.BackupRepository;
import io.ringstream.backup.format.PageIndex;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Deletes the files of one shard that no backup needs, by mark and sweep. */
final class ShardSweep implements ShardTask {
  private static final int STEP_FILES = 32;
  private static final Pattern FILE_NAME = Pattern.compile("([0-9]{1,18})-[^/]+");

  private final BackupRepository files;
  private final String cluster;
  private final List<String> garbage;
  private int deleted;

  ShardSweep(ShardTask.SweepShard order, BackupRepository files) {
    files.requireMounted(order.cluster());
    this.files = files;
    this.cluster = order.cluster();
    this.garbage =
        garbage(
            files,
            BackupRepository.shardFolder(order.cluster(), order.shard()),
            order.throughMillis(),
            order.sparedStarts(),
            order.indexes(),
            key ->
                files
                    .readIfSound(key, PageIndex.class)
                    .map(index -> index.pages().stream().flatMap(PageIndex.Entry::keys).toList()));
  }

  /**
   * The files that backups up to that start wrote into the folder, and that no root needs. A root
   * that cannot be read may yet be repaired, so all files stay that are old enough for it to need.
   */
  static List<String> garbage(
      BackupRepository files,
      String folder,
      long throughMillis,
      List<Long> sparedStarts,
      List<String> roots,
      Function<String, Optional<List<String>>> neededBy) {
    var needed = new HashSet<>(roots);
    long sparedThroughMillis = -1;
    for (String root : roots) {
      Optional<List<String>> keys = neededBy.apply(root);
      keys.ifPresent(needed::addAll);
      if (keys.isEmpty()) {
        sparedThroughMillis = Math.max(sparedThroughMillis, writerOf(folder, root));
      }
    }
    long afterMillis = sparedThroughMillis;
    return files.store().list(folder).keySet().stream()
        .filter(key -> !needed.contains(key) && !sparedStarts.contains(writerOf(folder, key)))
        .filter(
            key -> afterMillis < writerOf(folder, key) && writerOf(folder, key) <= throughMillis)
        .toList();
  }

  /** The start of the backup that wrote the file. A foreign file counts as newer than all. */
  static long writerOf(String folder, String key) {
    Matcher name = FILE_NAME.matcher(key.startsWith(folder) ? key.substring(folder.length()) : "");
    return name.matches() ? Long.parseLong(name.group(1)) : Long.MAX_VALUE;
  }

  @Override
  public ShardTask.Report step() {
    int end = Math.min(garbage.size(), deleted + STEP_FILES);
    files.store().delete(garbage.subList(deleted, end));
    files.requireMounted(cluster);
    deleted = end;
    return new ShardTask.Report(deleted, deleted == garbage.size(), null);
  }
}
