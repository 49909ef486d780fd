package io.ringstream.backup.store;

import static java.util.Objects.requireNonNull;

import io.ringstream.platform.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;

/** A store in a folder. It never creates that folder, whose absence may mean a missing mount. */
public record FolderStore(Path root) implements BackupStore {
  private static final TimeLimitedFolders FOLDERS = new TimeLimitedFolders(Duration.ofMinutes(2));
  private static final String MODE = "unix:mode";
  private static final int GROUP_READS = 0040;
  private static final int GROUP_ENTERS = 0050;
  private static final int FOR_ITS_GROUP = 02000 | GROUP_ENTERS;

  @Override
  public void put(String key, byte[] bytes) {
    access(
        () -> {
          Path file = file(key);
          createPrivately(root.resolve(root.relativize(file).getName(0)), file);
          DurableFiles.createDirectories(requireNonNull(file.getParent()));
          DurableFiles.write(file, bytes, file.getFileName() + "." + UUID.randomUUID());
          return file;
        });
  }

  @Override
  public void putIfAbsent(String key, byte[] bytes) {
    String draft = key + "." + UUID.randomUUID() + DurableFiles.TEMPORARY_SUFFIX;
    put(draft, bytes);
    access(
        () -> {
          try {
            nameIfFree(file(draft), file(key));
          } catch (FileAlreadyExistsException _) {
            // The other writer's file stands.
          }
          Files.deleteIfExists(file(draft));
          DurableFiles.syncDirectory(requireNonNull(file(key).getParent()));
          return key;
        });
  }

  /** Only a link looks and names in one step, but some shared folders have no links. */
  private static void nameIfFree(Path draft, Path file) throws IOException {
    try {
      Files.createLink(file, draft);
    } catch (FileSystemException | UnsupportedOperationException _) {
      Files.move(draft, file);
    }
  }

  /** A folder is meant for its group if it has the set-group-id bit, and lets that group in. */
  @Override
  public void share(List<String> keys) {
    access(
        () -> {
          if (root.getFileSystem().supportedFileAttributeViews().contains("unix")
              && (mode(root) & FOR_ITS_GROUP) == FOR_ITS_GROUP) {
            for (String key : keys) {
              for (Path it = file(key); !root.equals(it); it = requireNonNull(it.getParent())) {
                int wanted = mode(it) | (Files.isDirectory(it) ? GROUP_ENTERS : GROUP_READS);
                if (wanted != mode(it)) {
                  Files.setAttribute(it, MODE, wanted);
                }
              }
            }
          }
          return keys;
        });
  }

  private static int mode(Path path) throws IOException {
    return (int) Files.getAttribute(path, MODE);
  }

  @Override
  public Optional<byte[]> get(String key) {
    return access(
        () -> {
          try {
            return Optional.of(Files.readAllBytes(file(key)));
          } catch (NoSuchFileException _) {
            return Optional.empty();
          }
        });
  }

  @Override
  public SortedMap<String, Long> list(String folder) {
    return access(
        () -> {
          var sizes = new TreeMap<String, Long>();
          Files.walkFileTree(
              file(folder),
              new SimpleFileVisitor<>() {
                @Override
                public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                  sizes.put(root.relativize(file).toString(), attributes.size());
                  return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFileFailed(Path file, IOException failure)
                    throws IOException {
                  if (failure instanceof NoSuchFileException) {
                    return FileVisitResult.CONTINUE;
                  }
                  throw failure;
                }
              });
          return sizes;
        });
  }

  @Override
  public void delete(List<String> keys) {
    access(
        () -> {
          var folders = new HashSet<Path>();
          for (String key : keys) {
            if (Files.deleteIfExists(file(key))) {
              folders.add(requireNonNull(file(key).getParent()));
            }
          }
          folders.forEach(DurableFiles::syncDirectory);
          return folders;
        });
  }

  /** Deleting leaves the folders. */
  @Override
  public boolean hasNeverHeld(String folder) {
    return access(() -> Files.notExists(file(folder)));
  }

  /** A backup maps a whole network, so only the nodes' user may enter the folders at the top. */
  private static void createPrivately(Path top, Path file) throws IOException {
    if (!top.equals(file)
        && !Files.isDirectory(top)
        && top.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      Files.createDirectories(
          top, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      DurableFiles.syncDirectory(requireNonNull(top.getParent()));
    }
  }

  /** Keys also come from the store's own files, which must not lead anywhere else. */
  private Path file(String key) {
    Path file = root.resolve(key).normalize();
    if (!file.startsWith(root)) {
      throw BackupStoreException.permanent("A backup names a file outside " + root + ".");
    }
    return file;
  }

  /** An {@link UncheckedIOException} would be taken for a failure of the node's own disk. */
  private <T> T access(Callable<T> access) {
    try {
      return FOLDERS.call(
          root,
          () -> {
            requireRoot();
            return access.call();
          });
    } catch (IOException failure) {
      throw explain(failure);
    } catch (UncheckedIOException failure) {
      throw explain(requireNonNull(failure.getCause()));
    }
  }

  private void requireRoot() {
    if (Files.notExists(root) || Files.isRegularFile(root)) {
      throw BackupStoreException.permanent(
          "There is no folder " + root + ". Create it, and mount it at that path on every node.");
    }
  }

  private BackupStoreException explain(IOException failure) {
    return failure instanceof AccessDeniedException
        ? BackupStoreException.permanent(
            "Access to "
                + failure.getMessage()
                + " is denied. Let the nodes' user read and write it.")
        : BackupStoreException.temporary(
            "The folder " + root + " cannot be used: " + failure.getMessage() + ".");
  }
}
