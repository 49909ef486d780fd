package io.ringstream.shard.store;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Link;
import io.ringstream.model.Chunk;
import io.ringstream.model.Chunks;
import io.ringstream.model.PackedChunk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Short ways to put links into a store and to get them out. */
public final class Stores {
  private Stores() {}

  static FileSystem memory() {
    return Jimfs.newFileSystem(Configuration.unix());
  }

  /** A link unlike that of any other number, with a name that compresses badly. */
  static Link link(long number) {
    return new Link(
        "host:" + number % 50,
        "domain:" + Long.toHexString(number * 0x9e3779b97f4a7c15L),
        Instant.ofEpochMilli(number * 7919 % 100_000),
        "sensor-" + number % 3,
        number % 5 == 0 ? List.of("tag-" + number) : List.of());
  }

  static PackedChunk numbered(long from, int count) {
    return Chunks.pack(LongStream.range(from, from + count).mapToObj(Stores::link).toList());
  }

  /** Commits batches in which each link has the number of its position. */
  public static void save(LinkStore store, int batches, int linksEach) {
    for (int batch = 0; batch < batches; batch++) {
      store.append(numbered(store.end(), linksEach));
      store.commit();
    }
  }

  static SegmentInfo saveSegment(LinkStore store, int batches, int linksEach) {
    save(store, batches, linksEach);
    store.closeSegment();
    return store.segments().getLast();
  }

  static Function<StoredChunk, BitSet> dropping(LongPredicate atPosition) {
    return chunk -> {
      long[] positions = chunk.positions();
      var rows = new BitSet();
      for (int row = 0; row < positions.length; row++) {
        rows.set(row, atPosition.test(positions[row]));
      }
      return rows;
    };
  }

  public static NavigableMap<Long, Link> linksIn(List<StoredChunk> chunks) {
    var links = new TreeMap<Long, Link>();
    for (StoredChunk stored : chunks) {
      Chunk chunk = stored.chunk().unpack();
      long[] positions = stored.positions();
      for (int row = 0; row < chunk.size(); row++) {
        links.put(positions[row], chunk.link(row));
      }
    }
    return links;
  }

  public static NavigableMap<Long, Link> linksIn(LinkStore store, PositionRange span) {
    var links = new TreeMap<Long, Link>();
    for (long from = span.from(); from < span.to(); ) {
      List<StoredChunk> chunks = store.read(new PositionRange(from, span.to()), Integer.MAX_VALUE);
      links.putAll(linksIn(chunks));
      from = chunks.getLast().to();
    }
    return links.subMap(span.from(), true, span.to(), false);
  }

  static List<Path> files(Path directory) {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static List<Path> segmentFiles(Path directory) {
    return files(directory).stream().filter(SegmentFile::isClosedSegment).toList();
  }
}
