package io.ringstream.admin.backup.write;

import static java.util.Objects.requireNonNull;

import io.ringstream.backup.format.BackupRepository;
import java.util.HashMap;
import java.util.Map;

/**
 * One folder of a store, as a running backup uses it. It relies on no file that it has not read.
 */
final class VerifiedFiles {
  private final BackupRepository files;
  private final Map<String, Long> sizes;
  private final Map<String, Long> verifiedSizes;

  /** {@code verifiedSizes} outlives an attempt, so that the next need not read everything again. */
  VerifiedFiles(BackupRepository files, String folder, Map<String, Long> verifiedSizes) {
    this.files = files;
    this.sizes = new HashMap<>(files.store().list(folder));
    this.verifiedSizes = verifiedSizes;
  }

  Iterable<String> listed() {
    return sizes.keySet();
  }

  boolean isSound(String key, Class<?> type) {
    Long size = sizes.get(key);
    if (size == null || !(size.equals(verifiedSizes.get(key)) || files.isSound(key, type))) {
      return false;
    }
    verifiedSizes.put(key, size);
    return true;
  }

  /** Writes the file unless it is there and sound. Returns its key. */
  String write(String key, Object content) {
    if (!isSound(key, content.getClass())) {
      long size = files.write(key, content);
      sizes.put(key, size);
      verifiedSizes.put(key, size);
    }
    return key;
  }

  long sizeOf(String key) {
    return requireNonNull(sizes.get(key));
  }
}
