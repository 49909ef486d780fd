package io.ringstream.directory;

import io.ringstream.forest.file.ForestFileId;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A replica's files of the stages that are not retired and that no journal fixes: a base, or the
 * newest eras. Another ring epoch may write other contents under the same id. So these files have
 * their epoch in their names, and are neither searched nor merged.
 */
final class ProvisionalFiles {
  private static final Pattern NAME = Pattern.compile("epoch-(\\d{1,18})\\.(.+)");

  private final Path folder;
  private final Map<Key, Long> sizes = new LinkedHashMap<>();

  record Key(long ringEpoch, ForestFileId file) {}

  ProvisionalFiles(Path folder) {
    this.folder = folder;
  }

  static Optional<Key> parse(long generation, int partition, String name) {
    Matcher parts = NAME.matcher(name);
    return parts.matches()
        ? ForestFileId.parse(generation, partition, parts.group(2))
            .map(file -> new Key(Long.parseLong(parts.group(1)), file))
        : Optional.empty();
  }

  Path path(Key key) {
    return folder.resolve("epoch-" + key.ringEpoch() + "." + key.file().name());
  }

  boolean has(Key key) {
    return sizes.containsKey(key);
  }

  List<Key> all() {
    return List.copyOf(sizes.keySet());
  }

  long bytes() {
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  void add(Key key) {
    sizes.put(key, ForestFolders.size(path(key)));
  }

  /** Deletes the file, unless it has been moved away. */
  void remove(Key key) {
    sizes.remove(key);
    ForestFolders.delete(path(key));
  }
}
