package io.ringstream.platform.raft;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * An empty file whose name, such as {@code reached-1234}, is an index that its log has synced. A
 * copy that is written over the log's folder keeps the inodes, so the {@link SyncMark} misses it.
 * But it has no file of that name, which therefore stays and exposes it.
 *
 * <p>A rename is atomic and follows the sync of the entries, so no crash leaves two such files, or
 * one that is ahead of the log. Only one thread at a time may call.
 */
final class ProgressName {
  static final long RENAME_EVERY_MILLIS = 100;

  private static final String PREFIX = "reached-";

  private final Path folder;
  private long index;
  private long dueNanos = System.nanoTime();

  /** Replaces all earlier such files, so {@link #isOverwritten} must have been asked. */
  ProgressName(Path folder, long index) throws IOException {
    this.folder = folder;
    this.index = index;
    for (long earlier : indexesIn(folder)) {
      Files.delete(fileFor(earlier));
    }
    Files.createFile(fileFor(index));
  }

  /** Whether another state of a log, which is not open, has been copied over it. */
  static boolean isOverwritten(Path folder) throws IOException {
    return indexesIn(folder).size() > 1 || isAheadOfLog(folder);
  }

  /** Whether a log, which is not open, has lost entries that it had synced. */
  static boolean isAheadOfLog(Path folder) throws IOException {
    long reached = indexesIn(folder).stream().reduce(-1L, Math::max);
    try {
      // The mark may lag after a power cut, but it usually spares reading the log.
      return reached > SyncMark.read(folder).orElse(-1)
          && reached > LogRecovery.plan(folder, true).lastIndex();
    } catch (CorruptFileException _) {
      return false; // Opening the log deals with damage.
    }
  }

  /** The entries through that index must have been synced. */
  void raise(long through) throws IOException {
    if (through > index && System.nanoTime() - dueNanos >= 0) {
      rename(through);
      dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(RENAME_EVERY_MILLIS);
    }
  }

  /** Must come before the entries after that index are removed. */
  void lower(long through) throws IOException {
    rename(Math.min(index, through));
    DurableFiles.syncDirectory(folder);
  }

  private void rename(long next) throws IOException {
    try {
      Files.move(fileFor(index), fileFor(next), ATOMIC_MOVE);
    } catch (NoSuchFileException _) {
      // It holds no data, so its loss is no reason to stop.
      Files.createFile(fileFor(next));
    }
    index = next;
  }

  private Path fileFor(long reached) {
    return folder.resolve(PREFIX + reached);
  }

  private static List<Long> indexesIn(Path folder) throws IOException {
    return RaftLogVerifier.list(folder).stream()
        .map(file -> file.getFileName().toString())
        .filter(name -> name.matches(PREFIX + "-?\\d{1,18}"))
        .map(name -> Long.parseLong(name.substring(PREFIX.length())))
        .toList();
  }
}
