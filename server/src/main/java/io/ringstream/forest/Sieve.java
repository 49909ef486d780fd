package io.ringstream.forest;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.BitSet;

/**
 * Remembers, for one shard, which of the entities that it has recently fed to the ring are joined
 * by links that it has fed. A link between two of those need not enter the ring at all.
 *
 * <p>It is a cache and may forget any entity, which only lets a redundant link through. But it must
 * never hold a link that the ring lacks: its owner clears it whenever that could be so.
 *
 * <pre>
 * bucket = 4 entries, one cache line, the most often seen first
 * entry  = the label's high half (64) | 32 bits of its low half, whose other bits chose the bucket | set + 1 (32)
 * </pre>
 *
 * A newcomer takes the last place in its bucket, so a scan's flood of them pushes out only each
 * other.
 */
public final class Sieve implements AutoCloseable {
  private static final int WAYS = 4;
  private static final int ENTRY_BYTES = 16;
  private static final int BUCKET_BYTES = WAYS * ENTRY_BYTES;
  private static final int NONE = -1;
  private static final int WARM_AHEAD = 128;

  private final long buckets;
  private final int maxSets;
  private final OffHeap memory;
  private final MemorySegment entries;
  private final MemorySegment parents;
  private int sets;

  // Only there so that the compiler keeps the reads that warm the cache.
  @SuppressWarnings("UnusedVariable")
  private long warmed;

  /** A sixteenth of its memory is for the union-find of sets. */
  public Sieve(long bytes) {
    this.buckets = bytes * 15 / 16 / BUCKET_BYTES;
    this.maxSets = (int) (bytes / 16 / Integer.BYTES);
    this.memory = new OffHeap(bytes);
    this.entries = memory.segment().asSlice(0, buckets * BUCKET_BYTES);
    this.parents = memory.segment().asSlice(buckets * BUCKET_BYTES);
  }

  /** Takes the links out of a shard's next bundle that earlier ones have made redundant. */
  public void thin(Bundle bundle) {
    if (sets + bundle.linkCount > maxSets) {
      entries.fill((byte) 0);
      sets = 0;
    }
    if (bundle.linkCount > maxSets) {
      return;
    }
    int[] setOf = recall(bundle);
    var redundant = new BitSet();
    for (int link = 0; link < bundle.linkCount; link++) {
      int src = bundle.ends[2 * link];
      int dst = bundle.ends[2 * link + 1];
      if (setOf[src] != NONE && setOf[dst] != NONE) {
        if (!join(setOf[src], setOf[dst])) {
          redundant.set(link);
        }
      } else {
        int set =
            Math.max(setOf[src], setOf[dst]) == NONE ? newSet() : Math.max(setOf[src], setOf[dst]);
        remember(bundle, src, set, setOf);
        remember(bundle, dst, set, setOf);
      }
    }
    bundle.shed(redundant);
  }

  @Override
  public void close() {
    memory.close();
  }

  private int[] recall(Bundle bundle) {
    int[] setOf = new int[bundle.labelCount];
    for (int from = 0; from < bundle.labelCount; from += WARM_AHEAD) {
      int to = Math.min(bundle.labelCount, from + WARM_AHEAD);
      long sum = 0;
      for (int label = from; label < to; label++) {
        sum += word(bucket(bundle.labels[2 * label + 1]));
      }
      warmed = sum;
      for (int label = from; label < to; label++) {
        setOf[label] = recall(bundle.labels[2 * label], bundle.labels[2 * label + 1]);
      }
    }
    return setOf;
  }

  private int recall(long high, long low) {
    long bucket = bucket(low);
    for (long at = bucket; at < bucket + BUCKET_BYTES; at += ENTRY_BYTES) {
      long rest = word(at + Long.BYTES);
      if (word(at) == high && (int) (rest >>> Integer.SIZE) == (int) low && (int) rest != 0) {
        if (at > bucket) {
          put(at, word(at - ENTRY_BYTES), word(at - Long.BYTES));
          put(at - ENTRY_BYTES, high, rest);
        }
        return (int) rest - 1;
      }
    }
    return NONE;
  }

  private void remember(Bundle bundle, int label, int set, int[] setOf) {
    if (setOf[label] == NONE) {
      setOf[label] = set;
      long low = bundle.labels[2 * label + 1];
      long at = bucket(low);
      for (int way = 1; way < WAYS && word(at + Long.BYTES) != 0; way++) {
        at += ENTRY_BYTES;
      }
      put(at, bundle.labels[2 * label], low << Integer.SIZE | (set + 1));
    }
  }

  private int newSet() {
    parents.setAtIndex(ValueLayout.JAVA_INT_UNALIGNED, sets, sets);
    return sets++;
  }

  /** False if they were one set already. */
  private boolean join(int a, int b) {
    int rootA = root(a);
    int rootB = root(b);
    parents.setAtIndex(
        ValueLayout.JAVA_INT_UNALIGNED, Math.max(rootA, rootB), Math.min(rootA, rootB));
    return rootA != rootB;
  }

  private int root(int set) {
    int at = set;
    for (int parent = parent(at); parent != at; parent = parent(at)) {
      int grandparent = parent(parent);
      parents.setAtIndex(ValueLayout.JAVA_INT_UNALIGNED, at, grandparent);
      at = grandparent;
    }
    return at;
  }

  private int parent(int set) {
    return parents.getAtIndex(ValueLayout.JAVA_INT_UNALIGNED, set);
  }

  private long bucket(long low) {
    return Math.unsignedMultiplyHigh(low, buckets) * BUCKET_BYTES;
  }

  private long word(long at) {
    return entries.get(ValueLayout.JAVA_LONG_UNALIGNED, at);
  }

  private void put(long at, long high, long rest) {
    entries.set(ValueLayout.JAVA_LONG_UNALIGNED, at, high);
    entries.set(ValueLayout.JAVA_LONG_UNALIGNED, at + Long.BYTES, rest);
  }
}
