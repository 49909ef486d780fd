package io.ringstream.forest.bulk;

/**
 * Tells, for most links that close a cycle, that they do. It remembers which set the names that are
 * used most are in. Forgetting a name lets more links pass, and never makes it drop a needed one.
 */
final class CycleFilter {
  /** What the filter knew of a link's ends. */
  enum Outcome {
    CYCLE,
    BOTH_KNOWN,
    FIRST_KNOWN,
    SECOND_KNOWN,
    NEITHER_KNOWN
  }

  final SetCache cache;

  private final DisjointSets sets;
  private final int maxSets;
  private int setCount;

  CycleFilter(TaskContext context, long memoryBytes, long maxNames) {
    long setBytes = memoryBytes / 6;
    maxSets = Math.clamp(setBytes / Integer.BYTES, 1, Integer.MAX_VALUE);
    sets = new DisjointSets(context, maxSets);
    cache = new SetCache(context, memoryBytes - setBytes, maxNames);
  }

  /** Takes a link between two different names. */
  Outcome add(long low, long high, long otherLow, long otherHigh) {
    long entry = cache.use(low, high);
    long otherEntry = cache.use(otherLow, otherHigh);
    if (entry != SetCache.ABSENT && otherEntry != SetCache.ABSENT) {
      return cache.set(entry) != cache.set(otherEntry)
              && sets.join(rootAt(entry), rootAt(otherEntry))
          ? Outcome.BOTH_KNOWN
          : Outcome.CYCLE;
    }
    if (otherEntry != SetCache.ABSENT) {
      cache.put(low, high, rootAt(otherEntry));
      return Outcome.SECOND_KNOWN;
    }
    cache.put(otherLow, otherHigh, entry != SetCache.ABSENT ? rootAt(entry) : newSet(low, high));
    return entry != SetCache.ABSENT ? Outcome.FIRST_KNOWN : Outcome.NEITHER_KNOWN;
  }

  void addName(long low, long high) {
    if (cache.use(low, high) == SetCache.ABSENT) {
      newSet(low, high);
    }
  }

  private int rootAt(long entry) {
    int root = sets.root(cache.set(entry));
    cache.replaceSet(entry, root);
    return root;
  }

  private int newSet(long low, long high) {
    if (setCount == maxSets) {
      cache.clear();
      sets.clear(setCount);
      setCount = 0;
    }
    cache.put(low, high, setCount);
    return setCount++;
  }
}
