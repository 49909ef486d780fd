package io.ringstream.admin.restore;

import io.ringstream.backup.format.BackupManifest;
import io.ringstream.backup.format.PageIndex;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Hands out the pages of a backup in order, and again those that were not saved. It holds the index
 * of one shard at a time. Only one thread may call.
 */
final class PageQueue {
  private final Iterator<BackupManifest.Shard> shards;
  private final Function<BackupManifest.Shard, List<PageIndex.Entry>> index;
  private final long savedBefore;
  private final Deque<Page> waiting = new ArrayDeque<>();
  private final TreeSet<Long> unsaved = new TreeSet<>();
  private long indexedLinks;

  /** {@code offset} counts the backup's links before it. */
  record Page(PageIndex.Entry entry, long offset) {}

  /** Leaves out the pages with the first {@code savedBefore} links. */
  PageQueue(
      List<BackupManifest.Shard> shards,
      Function<BackupManifest.Shard, List<PageIndex.Entry>> index,
      long savedBefore) {
    this.shards = shards.iterator();
    this.index = index;
    this.savedBefore = savedBefore;
  }

  /** Empty if every page is saved or handed out. */
  Optional<Page> take() {
    while (waiting.isEmpty() && shards.hasNext()) {
      for (PageIndex.Entry entry : index.apply(shards.next())) {
        if (indexedLinks >= savedBefore) {
          waiting.add(new Page(entry, indexedLinks));
          unsaved.add(indexedLinks);
        }
        indexedLinks += entry.links();
      }
    }
    return Optional.ofNullable(waiting.poll());
  }

  void saved(Page page) {
    unsaved.remove(page.offset());
  }

  void giveBack(Page page) {
    waiting.addFirst(page);
  }

  /** How many of the backup's links come before the first page that is not saved. */
  long savedLinks() {
    return unsaved.isEmpty() ? Math.max(savedBefore, indexedLinks) : unsaved.first();
  }

  boolean isDone() {
    return unsaved.isEmpty() && !shards.hasNext();
  }
}
