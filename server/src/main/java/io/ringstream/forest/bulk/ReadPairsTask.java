package io.ringstream.forest.bulk;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.ringstream.predicate.eval.Reach;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/**
 * The first step of a build that keeps a table of pairs, at a shard. A cache keeps one link of the
 * newest hour for each pair, and sends it to the home of its source when it needs the room.
 *
 * <pre>
 * slot = source | destination | link + 1, or 0 if the slot is free | hour
 * </pre>
 */
final class ReadPairsTask implements LinkTask {
  private static final int WIDTH = 6;
  private static final int LINK = 4;
  private static final int HOUR = 5;
  private static final int WAYS = 4;
  private static final int BUCKET_LONGS = WAYS * WIDTH;
  private static final int LONGS_PER_CACHE_LINE = 8;

  private final TaskContext context;
  private final RecordSender pairs;
  private final long buckets;
  private final MemorySegment slots;

  // A few links are held back, so that their misses in the cache overlap.
  private final long[] held = new long[TaskContext.RECORDS_PER_PREFETCH * WIDTH];
  private int heldEnd;

  private long sentEnd;

  ReadPairsTask(TaskContext context, long expectedLinks) {
    this.context = context;
    pairs = context.newSender(Channel.PAIRS);
    long fitting = Math.max(1, context.spec.memoryBytes() / (BUCKET_LONGS * Long.BYTES));
    // Most links repeat a pair, and fresh memory costs page faults.
    buckets = Math.clamp(expectedLinks / (2 * WAYS), 1, fitting);
    slots = context.newMemory(buckets * BUCKET_LONGS * Long.BYTES);
  }

  @Override
  public void add(HashedChunk chunk, BitSet rows) {
    chunk.hashNamesOf(rows);
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      held[heldEnd] = chunk.low(chunk.src[row]);
      held[heldEnd + 1] = chunk.high(chunk.src[row]);
      held[heldEnd + 2] = chunk.low(chunk.dst[row]);
      held[heldEnd + 3] = chunk.high(chunk.dst[row]);
      held[heldEnd + LINK] = LinkEnd.source(context.task, chunk.positions[row]) + 1;
      held[heldEnd + HOUR] = Reach.hourOf(chunk.timeMillis[row]);
      heldEnd += WIDTH;
      if (heldEnd == held.length) {
        addHeld();
      }
    }
  }

  @Override
  public boolean finishSome() {
    addHeld();
    long end = buckets * BUCKET_LONGS;
    long sliceEnd = Math.min(end, sentEnd + (long) PartitionTask.RECORDS_PER_SLICE * WIDTH);
    for (; sentEnd < sliceEnd; sentEnd += WIDTH) {
      send(sentEnd);
    }
    return sentEnd < end;
  }

  @Override
  public TaskSummary finish() {
    boolean hasMore;
    do {
      hasMore = finishSome();
    } while (hasMore);
    context.flush();
    return TaskSummary.NONE;
  }

  @Override
  public void close() {
    context.close();
  }

  private void addHeld() {
    long read = 0;
    for (int at = 0; at < heldEnd; at += WIDTH) {
      long bucket = bucketOf(at);
      for (int word = 0; word < BUCKET_LONGS; word += LONGS_PER_CACHE_LINE) {
        read += get(bucket + word);
      }
    }
    context.prefetched += read;
    for (int at = 0; at < heldEnd; at += WIDTH) {
      addHeld(at);
    }
    heldEnd = 0;
  }

  /** A new pair takes the slot whose link is the earliest. */
  private void addHeld(int at) {
    long bucket = bucketOf(at);
    long earliest = bucket;
    for (long slot = bucket; slot < bucket + BUCKET_LONGS; slot += WIDTH) {
      if (hasPair(slot, at)) {
        if (held[at + HOUR] >= get(slot + HOUR)) {
          copy(at, slot, LINK);
        }
        return;
      }
      earliest = get(slot + LINK) < get(earliest + LINK) ? slot : earliest;
    }
    send(earliest);
    copy(at, earliest, 0);
  }

  private long bucketOf(int at) {
    // The high halves, since the low ones choose the partition.
    return Math.unsignedMultiplyHigh(held[at + 1] + 3 * held[at + 3], buckets) * BUCKET_LONGS;
  }

  private boolean hasPair(long slot, int at) {
    return get(slot + 2) == held[at + 2]
        && get(slot) == held[at]
        && get(slot + 1) == held[at + 1]
        && get(slot + 3) == held[at + 3];
  }

  private void copy(int at, long slot, int firstWord) {
    for (int word = firstWord; word < WIDTH; word++) {
      slots.setAtIndex(JAVA_LONG_UNALIGNED, slot + word, held[at + word]);
    }
  }

  private void send(long slot) {
    if (get(slot + LINK) != 0) {
      pairs.send(
          context.home(get(slot)),
          get(slot),
          get(slot + 1),
          get(slot + 2),
          get(slot + 3),
          get(slot + LINK) - 1,
          get(slot + HOUR));
    }
  }

  private long get(long index) {
    return slots.getAtIndex(JAVA_LONG_UNALIGNED, index);
  }
}
