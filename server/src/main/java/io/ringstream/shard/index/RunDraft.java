package io.ringstream.shard.index;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The temporary files of a run that is being built, merged, filtered or copied. Closing it deletes
 * those that were not published.
 */
final class RunDraft implements AutoCloseable {
  private final LinkIndex index;
  private final IndexRun run;
  private final Map<Path, FileChannel> files = new LinkedHashMap<>();
  private final Map<IndexLayer, Path> results = new EnumMap<>(IndexLayer.class);
  private boolean isAbandoned;

  RunDraft(LinkIndex index, IndexRun run) {
    this.index = index;
    this.run = run;
  }

  IndexRun run() {
    return run;
  }

  /** Keeps it from being published. The index calls this and the next under its lock. */
  void abandon() {
    isAbandoned = true;
  }

  boolean isAbandoned() {
    return isAbandoned;
  }

  /** The files that are to be published. */
  Map<IndexLayer, Path> results() {
    return results;
  }

  IndexRunWriter startFile(IndexLayer layer, LinkCounts counts) throws IOException {
    return new IndexRunWriter(run, layer, counts, createFile(layer));
  }

  FileChannel createFile(IndexLayer layer) throws IOException {
    Path path = index.nextTemporaryFile();
    results.put(layer, path);
    return create(path);
  }

  /** Starts a file that only this draft's owner will read. */
  IndexRunWriter startScratchFile(Path path) throws IOException {
    return new IndexRunWriter(run, IndexLayer.MAIN, null, create(path));
  }

  private FileChannel create(Path path) throws IOException {
    synchronized (index) {
      index.requireOpen();
      FileChannel channel = FileChannel.open(path, CREATE_NEW, WRITE);
      files.put(path, channel);
      return channel;
    }
  }

  @Override
  public void close() throws IOException {
    for (FileChannel channel : files.values()) {
      channel.close();
    }
    index.forget(this, files.keySet());
  }
}
