package io.ringstream.shard.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.model.search.SearchKeys;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.shard.store.LinkStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
        boolean hasPairs = PairCounts.FOLDERS.stream().anyMatch(path.getParent()::endsWith);
        try (IndexRunFile file = IndexRunFile.open(path)) {
          var cursor = new IndexRunCursor(List.of(file));
          for (boolean more = cursor.seek(new byte[0]); more; more = cursor.next()) {
            names.add(
                hasPairs
                    ? PairEntries.nameIn(cursor.key())
                    : new String(SearchKeys.nameOf(cursor.key()), UTF_8));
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

  /** Writes a file of the counts of pairs again, as releases before 0.4 wrote it. */
  public static void writeAsEarlierRelease(Path pairFile) throws IOException {
    Path copy = pairFile.resolveSibling("copy");
    IndexRunFile file = IndexRunFile.open(pairFile);
    var counts = new LinkCounts(List.of(), new char[0]);
    try (FileChannel out = FileChannel.open(copy, CREATE_NEW, WRITE);
        var writer = new IndexRunWriter(file.run(), IndexLayer.MAIN, counts, out);
        file) {
      var cursor = new IndexFileCursor(file);
      for (boolean more = cursor.seek(new byte[0], 0, 0); more; more = cursor.next()) {
        int[] number = {cursor.nextBucket()};
        int numbers = number[0] == IndexRunCursor.NO_BUCKET ? 0 : 1;
        writer.add(cursor.keyBytes(), 0, cursor.keyLength(), number, 0, numbers);
      }
      writer.finish();
    }
    Files.move(copy, pairFile, REPLACE_EXISTING);
  }

  /** Returns how many bytes that wrote. */
  static long filterObsoleteRuns(LinkStore store, LinkIndex index, long heapBytes) {
    return filterObsoleteRuns(store, index, heapBytes, new DroppedLinks());
  }

  static long filterObsoleteRuns(
      LinkStore store, LinkIndex index, long heapBytes, DroppedLinks dropped) {
    var context = new IndexPurge.Context(store, index, DiskLedger.unlimited(), 1, heapBytes);
    long bytes = 0;
    for (var next = IndexPurge.next(context, dropped);
        next.isPresent();
        next = IndexPurge.next(context, dropped)) {
      try (IndexPurge purge = next.get()) {
        while (!purge.step()) {
          assertThat(index.unindexed(store.end())).isZero();
        }
        bytes += purge.writtenBytes();
      }
    }
    return bytes;
  }
}
