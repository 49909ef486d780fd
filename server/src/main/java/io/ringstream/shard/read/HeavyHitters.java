package io.ringstream.shard.read;

import static java.util.stream.Collectors.toMap;

import io.ringstream.model.Chunk;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the links that name each entity, in bounded memory, by the method of Misra and Gries. When
 * the table is full, every count goes down by the median and half the names leave. So a count is
 * never too high, and is too low by at most the number of links' ends over half the table's size.
 */
public final class HeavyHitters {
  private static final int MAX_NAMES = 8192;

  private final Map<String, Long> counts = new HashMap<>();
  private boolean thinned;

  public void count(Chunk chunk, BitSet rows) {
    int[] here = new int[chunk.names().size()];
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      here[chunk.src()[row]]++;
      if (chunk.dst()[row] != chunk.src()[row]) {
        here[chunk.dst()[row]]++;
      }
    }
    for (int name = 0; name < here.length; name++) {
      if (here[name] > 0) {
        counts.merge(chunk.names().text(name), (long) here[name], Long::sum);
      }
    }
    if (counts.size() > MAX_NAMES) {
      thin();
    }
  }

  public Map<String, Long> busiest(int limit) {
    return counts.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(limit)
        .collect(toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** Whether {@link #busiest} leaves no name out, so that its counts are exact. */
  public boolean hasAll(int limit) {
    return !thinned && counts.size() <= limit;
  }

  private void thin() {
    long[] sorted = counts.values().stream().mapToLong(Long::longValue).sorted().toArray();
    long median = sorted[sorted.length - MAX_NAMES / 2];
    counts.values().removeIf(count -> count <= median);
    counts.replaceAll((_, count) -> count - median);
    thinned = true;
  }
}
