package io.ringstream.platform.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** Changes to files that a power loss cannot undo once the call has returned. */
public final class DurableFiles {
  /** Ends the name of a file that is still being written. A crash may leave one behind. */
  public static final String TEMPORARY_SUFFIX = ".tmp";

  private DurableFiles() {}

  /** Replaces a file all at once: a crash leaves the old bytes or the new. One writer a file. */
  public static void write(Path file, byte[] bytes) {
    write(file, bytes, file.getFileName().toString());
  }

  public static void write(Path file, FileContent content) {
    replace(file, content, file.getFileName().toString());
  }

  /**
   * Replaces a file for one of several writers, each of which gives its temporary file a name of
   * its own.
   */
  public static void write(Path file, byte[] bytes, String temporaryName) {
    replace(file, out -> out.write(bytes), temporaryName);
  }

  private static void replace(Path file, FileContent content, String temporaryName) {
    Path temporary = file.resolveSibling(temporaryName + TEMPORARY_SUFFIX);
    try {
      try (var channel = FileChannel.open(temporary, CREATE, TRUNCATE_EXISTING, WRITE)) {
        var out = new BufferedOutputStream(FileIo.streamTo(channel));
        content.writeTo(out);
        out.flush();
        FileIo.sync(channel, true);
      }
      try (var _ = DiskCalls.begin()) {
        Files.move(temporary, file, ATOMIC_MOVE, REPLACE_EXISTING);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + file, e);
    }
    syncDirectory(parentOf(file));
  }

  /** Gives a file another name, in place of any file that had it. */
  public static void move(Path file, Path target) {
    try (var _ = DiskCalls.begin()) {
      Files.move(file, target, ATOMIC_MOVE, REPLACE_EXISTING);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot move " + file, e);
    }
    syncDirectory(parentOf(target));
  }

  /** Makes a directory, and any missing above it. */
  public static void createDirectories(Path directory) {
    if (Files.isDirectory(directory)) {
      return;
    }
    createDirectories(parentOf(directory));
    try {
      Files.createDirectories(directory);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot create " + directory, e);
    }
    syncDirectory(parentOf(directory));
  }

  /** Makes a file or a directory durable that was written by other means. */
  public static void sync(Path path) {
    try (var channel = FileChannel.open(path, READ)) {
      FileIo.sync(channel, true);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot sync " + path, e);
    }
  }

  /** Makes the creations, renamings and deletions in a directory durable. */
  public static void syncDirectory(Path directory) {
    SyncGuard.beforeSync();
    try (var channel = FileChannel.open(directory, READ)) {
      FileIo.sync(channel, true);
    } catch (IOException e) {
      // A file system in memory cannot open a directory, and has nothing to sync.
      boolean inMemory = directory.getFileSystem() != FileSystems.getDefault();
      if (!(inMemory && e instanceof FileSystemException && Files.isDirectory(directory))) {
        throw new UncheckedIOException("Cannot sync " + directory, e);
      }
    }
  }

  /** Deletes a file, or a directory with all in it, if it exists. Follows no symbolic link. */
  public static void deleteTree(Path root) {
    if (!Files.exists(root, NOFOLLOW_LINKS)) {
      return;
    }
    try (Stream<Path> tree = Files.walk(root)) {
      for (Path path : tree.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot delete " + root, e);
    }
    syncDirectory(parentOf(root));
  }

  /** Syncs a directory, its parent, and every directory below it. */
  public static void syncTree(Path root) {
    try (Stream<Path> tree = Files.find(root, Integer.MAX_VALUE, (_, file) -> file.isDirectory())) {
      tree.forEach(DurableFiles::syncDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot sync " + root, e);
    }
    syncDirectory(parentOf(root));
  }

  private static Path parentOf(Path path) {
    return requireNonNull(path.toAbsolutePath().getParent());
  }
}
