package io.ringstream.shard.index;

/**
 * A hash table from a pair of names' numbers to how many links they have, and the first and last
 * time of those. A pair's totals lie beside its key, so counting a link misses the cache once.
 *
 * <pre>
 * slot = key u40, links u24 | first time i64 | last time i64
 * </pre>
 */
final class PairTotals {
  private static final int LINK_BITS = 24;
  private static final int LONGS_PER_SLOT = 3;

  private final long seed;
  private long[] table = new long[16 * LONGS_PER_SLOT];
  private int size;

  /** Keeps the compiler from removing the reads that only fill the cache. */
  @SuppressWarnings("UnusedVariable")
  private long prefetched;

  /** {@code seed} must be secret, so that nobody can choose pairs that collide. */
  PairTotals(long seed) {
    this.seed = seed;
  }

  int size() {
    return size;
  }

  /** Counts the first {@code links} of those. No pair may get 2^24 in all. */
  void addAll(long[] keys, long[] timesMillis, int links) {
    while (4L * (size + links) > 3L * slots()) {
      grow();
    }
    int[] homes = new int[links];
    for (int link = 0; link < links; link++) {
      homes[link] = homeOf(keys[link]);
    }
    prefetch(homes, links);
    for (int link = 0; link < links; link++) {
      int at = LONGS_PER_SLOT * slotOf(keys[link], homes[link]);
      long millis = timesMillis[link];
      if (table[at] == 0) {
        table[at] = keys[link] << LINK_BITS;
        table[at + 1] = millis;
        table[at + 2] = millis;
        size++;
      }
      table[at]++;
      table[at + 1] = Math.min(table[at + 1], millis);
      table[at + 2] = Math.max(table[at + 2], millis);
    }
  }

  /** Brings the first {@code count} of those slots into the processor's cache, many at once. */
  void prefetch(int[] slots, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += table[LONGS_PER_SLOT * slots[i]] + table[LONGS_PER_SLOT * slots[i] + 2];
    }
    prefetched = sum;
  }

  int slots() {
    return table.length / LONGS_PER_SLOT;
  }

  long key(int slot) {
    return table[LONGS_PER_SLOT * slot] >>> LINK_BITS;
  }

  /** 0 for a free slot. */
  int links(int slot) {
    return (int) table[LONGS_PER_SLOT * slot] & ((1 << LINK_BITS) - 1);
  }

  long firstMillis(int slot) {
    return table[LONGS_PER_SLOT * slot + 1];
  }

  long lastMillis(int slot) {
    return table[LONGS_PER_SLOT * slot + 2];
  }

  private int homeOf(long key) {
    return (int) NameHashSet.mix(NameHashSet.mix(key, seed), seed) & (slots() - 1);
  }

  private int slotOf(long key, int home) {
    int slot = home;
    while (links(slot) > 0 && key(slot) != key) {
      slot = (slot + 1) & (slots() - 1);
    }
    return slot;
  }

  private void grow() {
    long[] old = table;
    table = new long[2 * old.length];
    for (int from = 0; from < old.length; from += LONGS_PER_SLOT) {
      if (old[from] != 0) {
        long key = old[from] >>> LINK_BITS;
        int at = LONGS_PER_SLOT * slotOf(key, homeOf(key));
        table[at] = old[from];
        table[at + 1] = old[from + 1];
        table[at + 2] = old[from + 2];
      }
    }
  }
}
