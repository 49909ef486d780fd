package io.ringstream.home;

import static java.util.Objects.requireNonNull;

import io.ringstream.directory.DirectoryServer;
import io.ringstream.directory.ForestFolders;
import io.ringstream.forest.NameRunWriter;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.platform.disk.DiskLedger.Reservation;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes the names of an era that has ended as one name run for each of the home's partitions, and
 * hands the runs to this node's replicas. It works in short steps on the directory's loop, and
 * pauses between them.
 */
final class EraWriter {
  private static final int STEP_NAMES = 4_096;
  private static final long MAX_BYTES_PER_NAME = 64;
  private static final long RETRY_MILLIS = 500;

  /** The other replicas copy the last run in the rest of the time. */
  private static final double WRITING_SHARE = 0.75;

  private final EventLoop loop;
  private final DirectoryServer directory;
  private final Path folder;
  private final ForestGeneration generation;
  private final Memtable.Era era;
  private final CompletableFuture<Done> finished = new CompletableFuture<>();
  private @Nullable OpenRun open;
  private int[][] entriesByPartition = {};
  private long pauseMillis;

  private record OpenRun(PagedFileWriter file, Reservation room) {}

  EraWriter(
      EventLoop loop,
      DirectoryServer directory,
      Path folder,
      ForestGeneration generation,
      Memtable.Era era) {
    this.loop = loop;
    this.directory = directory;
    this.folder = folder;
    this.generation = generation;
    this.era = era;
  }

  /**
   * Any thread may call.
   *
   * @param spreadMillis see {@link io.ringstream.directory.EraSpread}
   */
  CompletableFuture<Done> start(List<Integer> partitions, long spreadMillis) {
    loop.execute(
        () -> {
          long[] fingerprints = era.fingerprints();
          entriesByPartition = generation.directory().partitioning().sortedPlaces(fingerprints);
          int steps = fingerprints.length / 2 / STEP_NAMES + partitions.size();
          pauseMillis = (long) (WRITING_SHARE * spreadMillis / steps);
          writeNext(partitions);
        });
    return finished;
  }

  /** Any thread may call. Later tasks of the loop may release the era. */
  void cancel() {
    loop.execute(this::finish);
  }

  private void finish() {
    if (open != null) {
      open.file().close();
      open.room().close();
      open = null;
    }
    entriesByPartition = new int[0][];
    finished.complete(Done.DONE);
  }

  private void writeNext(List<Integer> partitions) {
    if (finished.isDone() || partitions.isEmpty()) {
      finish();
      return;
    }
    var id =
        ForestFileId.ofStage(
            generation.id(), partitions.getFirst(), ForestFileId.Kind.NAMES, era.number);
    Path path =
        folder.resolve(generation.id() + "-" + generation.ringEpoch() + "-" + id.exportName());
    int[] entries = entriesByPartition[id.partition()];
    Optional<Reservation> room =
        directory.tryReserveAsHome(id, entries.length * MAX_BYTES_PER_NAME);
    if (room.isEmpty()) {
      loop.after(RETRY_MILLIS, () -> writeNext(partitions));
      return;
    }
    var file = new PagedFileWriter(path, id, "home", PagedFileWriter.Durability.TRANSIENT);
    open = new OpenRun(file, room.get());
    var run = new NameRunWriter(file, generation.directory().partitioning(), entries.length);
    Runnable goOn =
        () -> {
          ForestFolders.delete(path);
          writeNext(partitions.subList(1, partitions.size()));
        };
    write(
        run,
        entries,
        0,
        () ->
            loop.when(
                directory.handOver(generation.ringEpoch(), id, path),
                _ -> goOn.run(),
                _ -> goOn.run()));
  }

  private void write(NameRunWriter run, int[] entries, int from, Runnable whenWritten) {
    if (finished.isDone()) {
      return;
    }
    int to = Math.min(entries.length, from + STEP_NAMES);
    for (int i = from; i < to; i += Memtable.PREFETCH_NAMES) {
      era.copyTo(run, entries, i, Math.min(to, i + Memtable.PREFETCH_NAMES));
    }
    if (to < entries.length) {
      loop.after(pauseMillis, () -> write(run, entries, to, whenWritten));
    } else {
      run.commit();
      requireNonNull(open).room().close();
      open = null;
      whenWritten.run();
    }
  }
}
