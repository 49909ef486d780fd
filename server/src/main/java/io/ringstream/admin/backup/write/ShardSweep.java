package io.ringstream.admin.backup.write;

import io.ringstream.backup.format.BackupRepository;
import io.ringstream.backup.format.PageIndex;
import io.ringstream.backup.store.BackupStore;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Deletes the files of one shard that no backup needs, by mark and sweep. */
final class ShardSweep implements ShardTask {
  private static final int STEP_FILES = 32;

  private final BackupStore store;
  private final List<String> garbage;
  private int deleted;

  ShardSweep(ShardTask.SweepShard order, BackupRepository files) {
    var needed = new HashSet<>(order.indexes());
    for (String index : order.indexes()) {
      files.read(index, PageIndex.class).pages().stream()
          .flatMap(PageIndex.Entry::keys)
          .forEach(needed::add);
    }
    String folder = BackupRepository.shardFolder(order.cluster(), order.shard());
    this.store = files.store();
    this.garbage = garbage(store, folder, order.throughMillis(), needed);
  }

  /** The files that backups up to that start wrote into the folder, and that are not needed. */
  static List<String> garbage(
      BackupStore store, String folder, long throughMillis, Set<String> needed) {
    Pattern ours = Pattern.compile(Pattern.quote(folder) + "([0-9]{1,18})-[^/]+");
    return store.list(folder).keySet().stream()
        .filter(key -> !needed.contains(key))
        .map(ours::matcher)
        .filter(key -> key.matches() && Long.parseLong(key.group(1)) <= throughMillis)
        .map(Matcher::group)
        .toList();
  }

  @Override
  public ShardTask.Report step() {
    int end = Math.min(garbage.size(), deleted + STEP_FILES);
    store.delete(garbage.subList(deleted, end));
    deleted = end;
    return new ShardTask.Report(deleted, deleted == garbage.size(), null);
  }
}
