package prototype;

import java.util.Arrays;

/** A hash table of records whose slots stay sorted by label, so that a flush needs no sort. */
final class Memtable {
  private static final int WIDTH = SortedRun.RECORD_LONGS;
  private static final int OVERFLOW_SLOTS = 512;

  private final long[] records;
  private final int slots;
  private int count;

  Memtable(long bytes) {
    this.slots = (int) Math.max(1_024, bytes / (8 * WIDTH));
    this.records = new long[(slots + OVERFLOW_SLOTS) * WIDTH];
    Counter.TABLE_MEMORY_BYTES.add(8L * records.length);
  }

  int count() {
    return count;
  }

  boolean isFull() {
    return count >= slots * 0.7;
  }

  boolean get(long high, long low, long[] out, int at) {
    int slot = seek(low);
    if (records[slot + 1] != low || records[slot] != high) {
      return false;
    }
    System.arraycopy(records, slot + 2, out, at, SortedRun.VALUE_LONGS);
    return true;
  }

  void put(long[] record, int at) {
    int slot = seek(record[at + 1]);
    if (records[slot + 1] != record[at + 1] || records[slot] != record[at]) {
      int free = slot;
      while (records[free + 1] != 0) {
        free += WIDTH;
      }
      System.arraycopy(records, slot, records, slot + WIDTH, free - slot);
      count++;
    }
    System.arraycopy(record, at, records, slot, WIDTH);
  }

  void drainTo(SortedRun.Writer writer) {
    for (int at = 0; at < records.length; at += WIDTH) {
      if (records[at + 1] != 0) {
        writer.add(records, at);
      }
    }
    Arrays.fill(records, 0);
    count = 0;
  }

  private int seek(long low) {
    int at = (int) Math.unsignedMultiplyHigh(low ^ Long.MIN_VALUE, slots) * WIDTH;
    while (records[at + 1] != 0 && records[at + 1] < low) {
      at += WIDTH;
    }
    return at;
  }
}
