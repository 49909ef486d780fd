package prototype;

/** A set-associative cache of records. A set is ordered from the most to the least valued. */
final class RecordCache {
  private static final int WAYS = 8;
  private static final int WIDTH = SortedRun.RECORD_LONGS;

  private final long[] records;
  private final int sets;
  private final int entryWay;
  private final long[] moving = new long[WIDTH];

  /**
   * @param probation whether a new record enters near the end of its set, so that records that are
   *     used only once cannot evict the hot ones. Otherwise the policy is LRU.
   */
  RecordCache(long bytes, boolean probation) {
    this.sets = (int) Math.max(1, bytes / (8 * WIDTH * WAYS));
    this.records = new long[sets * WAYS * WIDTH];
    this.entryWay = probation ? WAYS - 2 : 0;
    Counter.TABLE_MEMORY_BYTES.add(8L * records.length);
  }

  /** Copies the label's value to {@code out} at {@code at}, if it is cached. */
  boolean get(long high, long low, long[] out, int at) {
    int found = find(high, low);
    if (found < 0) {
      return false;
    }
    System.arraycopy(records, found + 2, out, at, SortedRun.VALUE_LONGS);
    int set = set(low);
    int target = entryWay == 0 ? set : Math.max(set, found - 2 * WIDTH);
    if (target < found) {
      System.arraycopy(records, found, moving, 0, WIDTH);
      System.arraycopy(records, target, records, target + WIDTH, found - target);
      System.arraycopy(moving, 0, records, target, WIDTH);
    }
    return true;
  }

  /** Replaces the label's value if it is cached. */
  boolean update(long high, long low, long[] value, int at) {
    int found = find(high, low);
    if (found >= 0) {
      System.arraycopy(value, at, records, found + 2, SortedRun.VALUE_LONGS);
    }
    return found >= 0;
  }

  void put(long high, long low, long[] value, int at) {
    if (update(high, low, value, at)) {
      return;
    }
    int set = set(low);
    int target = set;
    while (target < set + entryWay * WIDTH && records[target + 1] != 0) {
      target += WIDTH;
    }
    System.arraycopy(records, target, records, target + WIDTH, set + (WAYS - 1) * WIDTH - target);
    records[target] = high;
    records[target + 1] = low;
    System.arraycopy(value, at, records, target + 2, SortedRun.VALUE_LONGS);
  }

  private int find(long high, long low) {
    int set = set(low);
    for (int at = set; at < set + WAYS * WIDTH; at += WIDTH) {
      if (records[at + 1] == low && records[at] == high) {
        return at;
      }
    }
    return -1;
  }

  private int set(long low) {
    return (int) Math.unsignedMultiplyHigh(low, sets) * WAYS * WIDTH;
  }
}
