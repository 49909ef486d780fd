package io.ringstream.shard.index;

import io.ringstream.model.Chunk;
import io.ringstream.model.StringDictionary;
import io.ringstream.shard.store.PositionRange;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The names of the first few links that one purge has taken out of the segments. They are only in
 * memory, so the index uses them only where they account for all that a run has lost.
 */
public final class DroppedLinks {
  private static final long MAX_BYTES = 2 << 20;
  private static final int BYTES_PER_LINK = 128;

  private final NavigableMap<Long, List<byte[]>> namesAt = new TreeMap<>();
  private long bytes;

  /** Notes those rows, given the position of each row. */
  public void add(Chunk chunk, long[] positions, BitSet rows) {
    for (int row = rows.nextSetBit(0);
        row >= 0 && bytes < MAX_BYTES;
        row = rows.nextSetBit(row + 1)) {
      List<byte[]> names = namesOf(chunk, row);
      namesAt.put(positions[row], names);
      bytes += BYTES_PER_LINK + names.getFirst().length + names.getLast().length;
    }
  }

  /** The two names of each link in that span, by its position. */
  Map<Long, List<byte[]>> in(PositionRange span) {
    return namesAt.subMap(span.from(), span.to());
  }

  static List<byte[]> namesOf(Chunk chunk, int row) {
    StringDictionary names = chunk.names();
    return IntStream.of(chunk.src()[row], chunk.dst()[row])
        .mapToObj(name -> Arrays.copyOfRange(names.bytes(), names.start(name), names.end(name)))
        .toList();
  }
}
