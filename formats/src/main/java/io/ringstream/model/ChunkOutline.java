package io.ringstream.model;

import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;

/** The small dictionaries of a chunk and the range of its arrivals, without its names or rows. */
public record ChunkOutline(
    StringDictionary sensors,
    List<List<String>> tagSets,
    StringDictionary kinds,
    StringDictionary senders,
    long firstReceivedMillis,
    long lastReceivedMillis) {

  static ChunkOutline of(Chunk chunk) {
    LongSummaryStatistics received = Arrays.stream(chunk.receivedMillis()).summaryStatistics();
    return new ChunkOutline(
        chunk.sensors(),
        chunk.tagSets(),
        chunk.kinds(),
        chunk.senders(),
        received.getMin(),
        received.getMax());
  }
}
