package io.ringstream.directory;

import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.platform.loop.ScrubPace;
import io.ringstream.platform.loop.ScrubSchedule;
import io.ringstream.platform.os.PageCache;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** Reads all files of one replica of a partition now and then, and discards the damaged ones. */
final class PartitionScrub {
  private static final int STEP_PAGES = 512;
  private static final int STEPS_AT_FULL_SIZE = 6_000;

  private final DirectoryDisk disk;
  private final LocalPartitions store;
  private final int partition;
  private final long everyMillis;
  private final ScrubPace pace;
  private final Deque<ForestFileId> unread = new ArrayDeque<>();
  private long nextPage;
  private long nextPassMillis;
  private boolean isReading;

  PartitionScrub(DirectoryDisk disk, LocalPartitions store, int partition, Duration every) {
    this.disk = disk;
    this.store = store;
    this.partition = partition;
    this.everyMillis = every.toMillis();
    this.pace = new ScrubPace(every, STEPS_AT_FULL_SIZE);
    this.nextPassMillis = disk.directory().nowMillis() + ScrubSchedule.firstDelayMillis(every);
  }

  /** Takes a step, if one is due. */
  void tick() {
    long nowMillis = disk.directory().nowMillis();
    if (isReading) {
      return;
    }
    if (unread.isEmpty() && nowMillis >= nextPassMillis) {
      unread.addAll(store.get(partition, PartitionStore::files));
      nextPassMillis = nowMillis + everyMillis;
      pace.beginPass(nowMillis);
    }
    if (pace.takeStep(nowMillis)) {
      read(STEP_PAGES);
    }
  }

  void close() {
    unread.clear();
  }

  private void read(int budget) {
    isReading = budget > 0 && !unread.isEmpty();
    if (!isReading) {
      return;
    }
    ForestFileId id = unread.element();
    Path path = store.path(id);
    long first = nextPage;
    disk.run(
        disk.bulk(),
        () -> readFromDisk(path, id, first, budget),
        pages -> goOn(pages, budget),
        damage -> {
          // The store ignores this for a file that a merge has replaced meanwhile.
          var _ = store.discard(damage);
          goOn(0, budget);
        });
  }

  private void goOn(int pagesRead, int budget) {
    nextPage = pagesRead == 0 ? 0 : nextPage + pagesRead;
    if (pagesRead == 0) {
      unread.poll();
    }
    read(budget - pagesRead - 1);
  }

  private static int readFromDisk(Path path, ForestFileId id, long firstPage, int maxPages) {
    PageCache.evict(path, firstPage * PagedFile.PAGE_BYTES, (long) maxPages * PagedFile.PAGE_BYTES);
    try (var file = new PagedFile(path, id)) {
      return file.readPages(firstPage, maxPages).length / PagedFile.PAGE_BYTES;
    }
  }
}
