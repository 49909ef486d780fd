package io.ringstream.forest;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * One node's part of the atlas. For each entity that it remembers, it has an <i>anchor</i>: a link
 * in the ring to which that entity is known to be joined. Two entities with one anchor are joined.
 *
 * <p>It is a cache, like a {@link Sieve}, and may forget any entity.
 *
 * <pre>
 * bucket   = 3 entries, the most often seen first | unused (32); one cache line
 * entry    = the label's high half (64) | 32 bits of its low half, whose other bits chose the bucket | anchor (64)
 * notes    = for each entity: label (128) | anchor (64)
 * question = for each entity: label (128)
 * answer   = for each entity: anchor (64), or 0
 * </pre>
 */
public final class Sheet implements AutoCloseable {
  static final long UNKNOWN = 0;
  static final int LABEL_BYTES = 16;
  static final int NOTE_BYTES = LABEL_BYTES + Long.BYTES;

  private static final int BUCKET_BYTES = 64;
  private static final int ENTRY_BYTES = 20;
  private static final int LAST_ENTRY = 2 * ENTRY_BYTES;
  private static final int WARM_AHEAD = 256;
  private static final long NOWHERE = -1;

  private final long buckets;
  private final OffHeap memory;
  private final MemorySegment entries;

  // Only there so that the compiler keeps the reads that warm the cache.
  @SuppressWarnings("UnusedVariable")
  private long warmed;

  public Sheet(long bytes) {
    this.buckets = Math.max(1, bytes / BUCKET_BYTES);
    this.memory = new OffHeap(buckets * BUCKET_BYTES);
    this.entries = memory.segment();
  }

  /** Of two anchors for one entity it keeps the older, so that a group's members come to agree. */
  public void note(byte[] notes) {
    ByteBuffer in = wrap(notes);
    for (int at = 0; at < notes.length; at += NOTE_BYTES) {
      warm(in, at, NOTE_BYTES);
      long high = in.getLong(at);
      long low = in.getLong(at + Long.BYTES);
      long anchor = in.getLong(at + LABEL_BYTES);
      long entry = find(high, low);
      if (entry == NOWHERE) {
        put(vacancy(bucket(low)), high, (int) low, anchor);
      } else if (anchor < anchor(entry)) {
        put(entry, high, (int) low, anchor);
      }
    }
  }

  public byte[] answer(byte[] question) {
    ByteBuffer in = wrap(question);
    ByteBuffer out = wrap(new byte[question.length / LABEL_BYTES * Long.BYTES]);
    for (int at = 0; at < question.length; at += LABEL_BYTES) {
      warm(in, at, LABEL_BYTES);
      long entry = find(in.getLong(at), in.getLong(at + Long.BYTES));
      out.putLong(entry == NOWHERE ? UNKNOWN : anchor(promote(entry)));
    }
    return out.array();
  }

  @Override
  public void close() {
    memory.close();
  }

  static ByteBuffer wrap(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** At the start of each run of labels, fetches all their buckets at once. */
  private void warm(ByteBuffer in, int from, int stride) {
    if (from % (WARM_AHEAD * stride) == 0) {
      long sum = 0;
      for (int at = from; at < Math.min(in.limit(), from + WARM_AHEAD * stride); at += stride) {
        sum += high(bucket(in.getLong(at + Long.BYTES)));
      }
      warmed = sum;
    }
  }

  private long find(long high, long low) {
    long bucket = bucket(low);
    for (long entry = bucket; entry <= bucket + LAST_ENTRY; entry += ENTRY_BYTES) {
      if (high(entry) == high && low(entry) == (int) low && anchor(entry) != UNKNOWN) {
        return entry;
      }
    }
    return NOWHERE;
  }

  /**
   * A newcomer takes the last place of a full bucket, so one-off names push out only each other.
   */
  private long vacancy(long bucket) {
    long entry = bucket;
    while (entry < bucket + LAST_ENTRY && anchor(entry) != UNKNOWN) {
      entry += ENTRY_BYTES;
    }
    return entry;
  }

  /** Moves an entry one place up, and returns where it is then. */
  private long promote(long entry) {
    if (entry % BUCKET_BYTES == 0) {
      return entry;
    }
    long before = entry - ENTRY_BYTES;
    long high = high(before);
    int low = low(before);
    long anchor = anchor(before);
    put(before, high(entry), low(entry), anchor(entry));
    put(entry, high, low, anchor);
    return before;
  }

  private long bucket(long low) {
    return Math.unsignedMultiplyHigh(low, buckets) * BUCKET_BYTES;
  }

  private long high(long entry) {
    return entries.get(ValueLayout.JAVA_LONG_UNALIGNED, entry);
  }

  private int low(long entry) {
    return entries.get(ValueLayout.JAVA_INT_UNALIGNED, entry + 8);
  }

  private long anchor(long entry) {
    return entries.get(ValueLayout.JAVA_LONG_UNALIGNED, entry + 12);
  }

  private void put(long entry, long high, int low, long anchor) {
    entries.set(ValueLayout.JAVA_LONG_UNALIGNED, entry, high);
    entries.set(ValueLayout.JAVA_INT_UNALIGNED, entry + 8, low);
    entries.set(ValueLayout.JAVA_LONG_UNALIGNED, entry + 12, anchor);
  }
}
