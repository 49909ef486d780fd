package io.ringstream.forest.bulk;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;

/**
 * The replies to a task's tickets. One batch's are in memory, so they must be read batch by batch.
 */
final class Replies {
  private static final int USUAL_MAX_BATCH = 255;

  private final TaskContext context;
  private final int width;
  private final MemorySegment values;

  /** batch | reply */
  private final RecordSorter later;

  private final long[] record;
  private int batch;

  /** Beside one batch's replies, it takes an eighth of the task's memory. */
  Replies(TaskContext context, Channel channel, int ticketsPerBatch) {
    this.context = context;
    width = channel.width;
    long bytes = (width - 1L) * Long.BYTES * ticketsPerBatch;
    values = context.newMemory(bytes);
    later = context.newSorter(width + 1, new RecordSorter.Keys(1, 0, USUAL_MAX_BATCH), 1);
    record = new long[width + 1];
  }

  void add(long[] replies, int length) {
    for (int at = 0; at < length; at += width) {
      record[0] = VertexBatch.batchOf(replies[at]);
      if (record[0] == 0) {
        for (int word = 1; word < width; word++) {
          values.setAtIndex(JAVA_LONG_UNALIGNED, index(replies[at], word), replies[at + word]);
        }
      } else {
        System.arraycopy(replies, at, record, 1, width);
        later.add(record, record.length);
      }
    }
  }

  /** Reads the replies to the tickets at those places, so that the misses overlap. */
  void prefetch(long[] words, int from, int to, int stride) {
    long sum = 0;
    for (int at = from; at < to; at += stride) {
      sum += values.getAtIndex(JAVA_LONG_UNALIGNED, index(words[at], 1));
      sum += values.getAtIndex(JAVA_LONG_UNALIGNED, index(words[at], width - 1));
    }
    context.prefetched = sum;
  }

  /** A word of the reply, whose word 0 is the ticket. */
  long get(long ticket, int word) {
    if (VertexBatch.batchOf(ticket) != batch) {
      load(VertexBatch.batchOf(ticket));
    }
    return values.getAtIndex(JAVA_LONG_UNALIGNED, index(ticket, word));
  }

  private void load(int wanted) {
    for (batch = wanted; later.hasRecord() && later.get(0) <= wanted; later.advance()) {
      for (int word = 1; word < width; word++) {
        values.setAtIndex(JAVA_LONG_UNALIGNED, index(later.get(1), word), later.get(1 + word));
      }
    }
  }

  private long index(long ticket, int word) {
    return VertexBatch.numberOf(ticket) * (width - 1L) + word - 1;
  }
}
