package io.ringstream.backup.store;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;

/**
 * Files of a few megabytes, named by keys such as {@code a/b/c}. Any thread may call. Each method
 * blocks, and throws {@link BackupStoreException} if it fails.
 */
public interface BackupStore extends AutoCloseable {
  /** Opens the store at a location. Whoever opens it closes it. */
  interface Factory {
    BackupStore open(BackupLocation location);

    /** Real stores, with the {@code AWS_} settings of that environment. */
    static Factory of(Map<String, String> environment) {
      return location ->
          switch (location) {
            case BackupLocation.Folder folder -> new FolderStore(Path.of(folder.path()));
            case BackupLocation.Bucket bucket -> S3Store.open(bucket, environment);
          };
    }
  }

  /** Writes or replaces a file, durably and all at once. */
  void put(String key, byte[] bytes);

  /**
   * Like {@link #put}, but it leaves a file that is there, even one that another writer has just
   * put.
   */
  void putIfAbsent(String key, byte[] bytes);

  /**
   * Opens those files to whoever the store's owner lets in. Otherwise a folder's files are private.
   */
  default void share(List<String> keys) {}

  /** Empty if there is no such file. */
  Optional<byte[]> get(String key);

  /** The size of every file at any depth below {@code folder}, which ends in a slash, by key. */
  SortedMap<String, Long> list(String folder);

  /** A key that names no file is ignored. */
  void delete(List<String> keys);

  /**
   * Whether no file was ever put below {@code folder}, as in a mount point without its mount. A
   * bucket cannot be unmounted, and keeps no trace of deleted files, so it says false.
   */
  default boolean hasNeverHeld(String folder) {
    return false;
  }

  @Override
  default void close() {}
}
