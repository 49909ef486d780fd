package io.ringstream.home;

import io.ringstream.directory.DirectoryServer;
import io.ringstream.directory.ForestFolders;
import io.ringstream.forest.NameRunWriter;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes the names of an era that has ended as one name run for each of the home's partitions, and
 * hands the runs to this node's replicas. It works in short steps on the directory's loop.
 */
final class EraWriter {
  private static final int STEP_NAMES = 16_384;
  private static final int PREFETCH_NAMES = 128;

  private final EventLoop loop;
  private final DirectoryServer directory;
  private final Path folder;
  private final ForestGeneration generation;
  private final Memtable.Era era;
  private final CompletableFuture<Done> finished = new CompletableFuture<>();
  private @Nullable PagedFileWriter file;
  private int[][] entriesByPartition = {};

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

  /** Any thread may call. */
  CompletableFuture<Done> start(List<Integer> partitions) {
    loop.execute(
        () -> {
          entriesByPartition =
              generation.directory().partitioning().sortedPlaces(era.fingerprints());
          writeNext(partitions.iterator());
        });
    return finished;
  }

  /** Any thread may call. Later tasks of the loop may release the era. */
  void cancel() {
    loop.execute(this::finish);
  }

  private void finish() {
    if (file != null) {
      file.close();
      file = null;
    }
    entriesByPartition = new int[0][];
    finished.complete(Done.DONE);
  }

  private void writeNext(Iterator<Integer> partitions) {
    if (finished.isDone() || !partitions.hasNext()) {
      finish();
      return;
    }
    var id =
        ForestFileId.ofStage(
            generation.id(), partitions.next(), ForestFileId.Kind.NAMES, era.number);
    Path path =
        folder.resolve(generation.id() + "-" + generation.ringEpoch() + "-" + id.exportName());
    int[] entries = entriesByPartition[id.partition()];
    file = new PagedFileWriter(path, id, "home", PagedFileWriter.Durability.TRANSIENT);
    var run = new NameRunWriter(file, generation.directory().partitioning(), entries.length);
    Runnable goOn =
        () -> {
          ForestFolders.delete(path);
          writeNext(partitions);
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
    for (int i = from; i < to; i++) {
      if (i % PREFETCH_NAMES == 0) {
        era.prefetch(entries, i, Math.min(to, i + PREFETCH_NAMES));
      }
      era.copyTo(run, entries[i]);
    }
    if (to < entries.length) {
      loop.execute(() -> write(run, entries, to, whenWritten));
    } else {
      run.commit();
      file = null;
      whenWritten.run();
    }
  }
}
