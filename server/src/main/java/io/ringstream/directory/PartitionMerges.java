package io.ringstream.directory;

import io.ringstream.forest.DirectoryRunMerger;
import io.ringstream.forest.NameRunMerger;
import io.ringstream.forest.RunMerger;
import io.ringstream.forest.SortedRun;
import io.ringstream.forest.file.CorruptPageException;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DiskLedger.Priority;
import io.ringstream.platform.disk.DiskLedger.Reservation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Merges the runs of one replica of a partition, in steps on the bulk loop. */
final class PartitionMerges {
  /**
   * All partitions become ready for a merge after the same era, and every round waits for the
   * busiest node. So a merge takes a few percent of the core, and more only as it falls behind.
   */
  private static final long PAUSE_MILLIS = 32;

  /** Even then it leaves most of the core to the rounds. */
  private static final long LATE_PAUSE_MILLIS = 4;

  /** Only the first replica gets lookups, so the others spread their merges over more time. */
  private static final int STANDBY_SLOWDOWN = 6;

  private static final int WARM_PAGES = 512;

  private final DirectoryDisk disk;
  private final LocalPartitions store;
  private final int partition;
  private final DiskLedger ledger;
  private final BooleanSupplier getsLookups;
  private final List<Merge> running = new ArrayList<>();

  private record Merge(
      RunMerger merger, ForestFileId file, PagedFileWriter writer, Reservation room) {}

  PartitionMerges(
      DirectoryDisk disk,
      LocalPartitions store,
      int partition,
      DiskLedger ledger,
      BooleanSupplier getsLookups) {
    this.disk = disk;
    this.store = store;
    this.partition = partition;
    this.ledger = ledger;
    this.getsLookups = getsLookups;
  }

  boolean isIdle() {
    return running.isEmpty();
  }

  /** A narrow merge may run beside a wide one, during which new runs would otherwise pile up. */
  void startNext() {
    if (running.stream().allMatch(merge -> LocalPartitions.isWide(merge.file()))) {
      boolean isStandby = !getsLookups.getAsBoolean();
      store.change(partition, files -> files.setStandby(isStandby));
      store.beginMerge(partition).ifPresent(this::start);
    }
  }

  void close() {
    List.copyOf(running).forEach(this::end);
  }

  private void start(PartitionStore.Merge planned) {
    ForestFileId file = planned.output();
    long bytes = store.get(partition, files -> files.bytes(planned.inputs()));
    Optional<Reservation> room = ledger.tryReserve(Priority.FOREST, bytes);
    if (room.isEmpty()) {
      store.endMerge(file);
      return;
    }
    var inputs = new ArrayList<PagedFile>();
    try {
      for (ForestFileId run : planned.inputs()) {
        inputs.add(new PagedFile(store.path(run), run));
      }
      var writer =
          new PagedFileWriter(
              store.path(file), file, "merge", PagedFileWriter.Durability.WITHOUT_NAME);
      RunMerger merger =
          file.kind() == ForestFileId.Kind.NAMES
              ? new NameRunMerger(inputs, writer)
              : new DirectoryRunMerger(inputs, writer);
      running.add(new Merge(merger, file, writer, room.get()));
      step(running.getLast());
    } catch (CorruptPageException damage) {
      room.get().close();
      inputs.forEach(PagedFile::close);
      store.discard(damage);
      store.endMerge(file);
    }
  }

  private void step(Merge merge) {
    run(
        merge,
        merge.merger()::step,
        isCommitted -> {
          if (isCommitted) {
            store.name(merge.file(), merge.writer());
            warmFilters(merge, 0);
          } else {
            merge.room().noteWritten(merge.writer().writtenBytes());
            disk.directory().after(pauseMillis(merge.file()), () -> step(merge));
          }
        },
        store::discard);
  }

  /** A step of a merge that has not ended, and that goes on only if it still has not. */
  private <T> void run(
      Merge merge, Supplier<T> step, Consumer<T> done, Consumer<CorruptPageException> damaged) {
    if (!running.contains(merge)) {
      return;
    }
    disk.run(
        disk.bulk(),
        step,
        result -> {
          if (running.contains(merge)) {
            done.accept(result);
          }
        },
        damage -> {
          if (running.contains(merge)) {
            damaged.accept(damage);
            end(merge);
          }
        });
  }

  /** It halves each time that a sixteenth as many eras have retired as the merge covers. */
  private long pauseMillis(ForestFileId output) {
    int newer = store.get(partition, PartitionStore::completeStages) - output.to();
    int halvings = Math.clamp(16L * newer / output.stages(), 0, Integer.SIZE);
    return Math.max(LATE_PAUSE_MILLIS, PAUSE_MILLIS >> halvings)
        * (getsLookups.getAsBoolean() ? 1 : STANDBY_SLOWDOWN);
  }

  /**
   * Reads the filters of a finished run into the page cache, and only then lets it replace its
   * inputs. The next claims need all of them, and would wait for the disk once for each frame.
   */
  private void warmFilters(Merge merge, long firstPage) {
    if (!running.contains(merge)) {
      return;
    }
    Path path = store.path(merge.file());
    boolean isNeeded = getsLookups.getAsBoolean();
    run(
        merge,
        () -> {
          try (var file = new PagedFile(path, merge.file())) {
            long pagesLeft = isNeeded ? SortedRun.filterPages(file) - firstPage : 0;
            file.readPages(firstPage, Math.clamp(pagesLeft, 0, WARM_PAGES));
            return pagesLeft;
          }
        },
        pagesLeft -> {
          if (pagesLeft > WARM_PAGES) {
            disk.directory()
                .after(LATE_PAUSE_MILLIS, () -> warmFilters(merge, firstPage + WARM_PAGES));
          } else {
            store.add(merge.file(), disk::delete);
            end(merge);
          }
        },
        _ -> store.dropUnlisted(merge.file()));
  }

  private void end(Merge merge) {
    running.remove(merge);
    merge.writer().deleteUnfinished();
    disk.bulk().execute(merge.merger()::close);
    merge.room().close();
    store.endMerge(merge.file());
  }
}
