package io.ringstream.directory;

import com.google.common.base.Throwables;
import io.ringstream.forest.file.CorruptPageException;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps bulk work off the directory's loop, for which every era waits. That loop makes all
 * decisions, and alone creates, renames and deletes files. It leaves the bytes of all files but the
 * newest eras' to the bulk loop.
 */
record DirectoryDisk(EventLoop directory, EventLoop bulk) {
  /** A replica that has missed a few eras must catch up before it counts as a copy of the next. */
  private static final int RECENT_ERAS = 8;

  private static final long LARGE_FILE_BYTES = 16 << 20;

  /** The loop that reads and writes the bytes of that file. */
  EventLoop loopFor(ForestGeneration generation, ForestFileId file) {
    boolean isRecent = file.from() >= generation.directory().retired() - RECENT_ERAS;
    return isRecent && !generation.directory().layout().isBase(file.from()) ? directory : bulk;
  }

  /**
   * Runs a step on that loop, and goes on with its outcome on the directory's. Any failure but a
   * damaged page stops the node.
   */
  <T> void run(
      EventLoop loop, Supplier<T> step, Consumer<T> done, Consumer<CorruptPageException> damaged) {
    directory.when(
        CompletableFuture.supplyAsync(step, loop),
        done,
        failure -> {
          if (failure instanceof CorruptPageException damage) {
            damaged.accept(damage);
          } else {
            Throwables.throwIfUnchecked(failure);
            throw new IllegalStateException(failure);
          }
        });
  }

  /** Deletes a file, without a sync. */
  void delete(Path file) {
    freeingLater(file, () -> ForestFolders.delete(file));
  }

  /** Durably deletes a file or a folder. */
  void deleteTree(Path root) {
    freeingLater(root, () -> DurableFiles.deleteTree(root));
  }

  /**
   * Freeing a file's blocks is the slow part of deleting it, and waits until the file is closed.
   */
  private void freeingLater(Path root, Runnable deletion) {
    List<FileChannel> held = new ArrayList<>();
    if (Files.exists(root)) {
      try (Stream<Path> large =
          Files.find(root, Integer.MAX_VALUE, (_, file) -> file.size() >= LARGE_FILE_BYTES)) {
        for (Path file : large.filter(Files::isRegularFile).toList()) {
          held.add(FileChannel.open(file));
        }
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    deletion.run();
    held.forEach(file -> bulk.execute(() -> close(file)));
  }

  private static void close(FileChannel file) {
    try {
      file.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
