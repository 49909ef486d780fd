package io.ringstream.shard.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.model.search.SearchKeys;
import io.ringstream.platform.disk.CorruptFileException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Reads the index's files as someone would who had the disk. */
public final class IndexFiles {
  private IndexFiles() {}

  /** Every name in every run below a folder, as far as each run can be read. */
  public static Set<String> namesUnder(Path folder) {
    var names = new TreeSet<String>();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path path : files.filter(IndexRunFile::isRun).toList()) {
        try (IndexRunFile file = IndexRunFile.open(path)) {
          var cursor = new IndexRunCursor(file);
          for (boolean more = cursor.seek(new byte[0]); more; more = cursor.next()) {
            names.add(new String(SearchKeys.nameOf(cursor.key()), UTF_8));
          }
        } catch (CorruptFileException _) {
          continue;
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return names;
  }
}
