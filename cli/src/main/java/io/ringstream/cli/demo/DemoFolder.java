package io.ringstream.cli.demo;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.ringstream.cli.local.LocalCluster;
import io.ringstream.cli.local.Manifest;
import io.ringstream.cli.terminal.Failure;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLockInterruptionException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;

/** A folder that one demo has to itself, and leaves nothing in. Its lock file marks it as such. */
final class DemoFolder implements AutoCloseable {
  private final Path dir;
  private final FileChannel lock;

  private DemoFolder(Path dir, FileChannel lock) {
    this.dir = dir;
    this.lock = lock;
  }

  /** Also clears up after a demo that was killed before it could. */
  static DemoFolder claim(Path dir) throws IOException {
    Path real = Files.createDirectories(dir).toRealPath();
    try (var entries = Files.list(real)) {
      if (entries.findAny().isPresent() && !Files.exists(mark(real))) {
        throw new Failure(
            "The demo deletes its folder, and " + dir + " is in use: name a new one.");
      }
    }
    FileChannel lock = FileChannel.open(mark(real), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new Failure("A demo is already running: end it with Ctrl-C first.");
    }
    var folder = new DemoFolder(real, lock);
    folder.clear();
    return folder;
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      clear();
      Files.delete(mark(dir));
      Files.delete(dir);
    }
  }

  private void clear() throws IOException {
    stopNodes();
    try (var tree = Files.walk(dir)) {
      for (Path path : tree.sorted(Comparator.reverseOrder()).toList()) {
        if (!path.equals(dir) && !path.equals(mark(dir))) {
          Files.delete(path);
        }
      }
    }
  }

  /** The interrupt that ends the demo must not also end its tidying up. */
  private void stopNodes() throws IOException {
    boolean interrupted = Thread.interrupted();
    try {
      if (Manifest.isIn(dir)) {
        LocalCluster.existing(dir).stop();
      }
    } catch (InterruptedException | FileLockInterruptionException _) {
      interrupted = true;
      stopNodes();
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private static Path mark(Path dir) {
    return dir.resolve("demo.lock");
  }
}
