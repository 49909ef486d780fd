package io.ringstream.forest;

import io.ringstream.model.LinkAddress;
import io.ringstream.model.Varints;
import java.nio.ByteBuffer;

/**
 * Encodes or decodes consecutive {@link NameRecord}s.
 *
 * <pre>
 * record = key | i32: the low half's other 26 bits, depth (5), end (1) | high half i64
 *          | varint era | varint shard | varint position | set
 * key    = varint: 2 * key + 1 for a bucket's first record, and otherwise 2 * its step from the last
 * set    = varint 2 * row + 1, of the run's table of sets
 *        | varint 4 * size, if the label is the name's own fingerprint
 *        | varint 4 * size + 2 | label (16 bytes)
 * </pre>
 */
final class NameRecordCodec {
  static final int MAX_BYTES = 64;
  static final int NO_ROW = -1;

  private static final int REST_BITS = Long.SIZE - DirectoryPartitioner.KEY_BITS;
  private static final int FLAG_BITS = Integer.SIZE - REST_BITS;

  private static final int END_BIT = 1;
  private static final int VARINTS_AFTER_FINGERPRINT = 4;
  private static final long VARINT_FLAGS = 0x8080808080808080L;

  // The record that was written or read last.
  private long key;
  private int packed;
  private long high;
  private int era;
  private long link;
  private long set;
  private long setHigh;
  private long setLow;

  /** A run's table of sets. */
  interface SetRows {
    int WORDS = 3;

    long word(int index);
  }

  /** Writes a record up to its set, which must follow. */
  void writeName(
      ByteBuffer out,
      boolean opensBucket,
      long nameHigh,
      long nameLow,
      int nameEra,
      long address,
      int depth) {
    long lastKey = key;
    key = DirectoryPartitioner.key(nameLow);
    packed = (int) nameLow << FLAG_BITS | depth << 1 | (LinkAddress.isDst(address) ? END_BIT : 0);
    high = nameHigh;
    Varints.put(out, opensBucket ? 2 * key + 1 : 2 * (key - lastKey));
    out.putInt(packed).putLong(high);
    Varints.put(out, nameEra);
    Varints.put(out, LinkAddress.shard(address));
    Varints.put(out, LinkAddress.position(address));
  }

  void writeSet(ByteBuffer out, int row, long labelHigh, long labelLow, long size) {
    if (row != NO_ROW) {
      Varints.put(out, 2L * row + 1);
    } else if (isOf(labelHigh, labelLow)) {
      Varints.put(out, 4 * size);
    } else {
      Varints.put(out, 4 * size + 2);
      out.putLong(labelHigh).putLong(labelLow);
    }
  }

  /** Reads the next record. Its set is known only after {@link #resolveSet}. */
  void read(ByteBuffer in) {
    stepKey(Varints.get(in));
    packed = in.getInt();
    high = in.getLong();
    era = (int) Varints.get(in);
    link = LinkAddress.of((int) Varints.get(in), Varints.get(in));
    set = Varints.get(in);
    if (hasLabel(set)) {
      setHigh = in.getLong();
      setLow = in.getLong();
    }
  }

  /**
   * Reads the record with that fingerprint from a bucket that ends at {@code end}, or returns
   * false. It steps over the others a word at a time, so the buffer must go on for a word after the
   * bucket.
   */
  boolean find(ByteBuffer in, int end, long wantedHigh, long wantedLow) {
    for (int at = in.position(); at < end; ) {
      long word = wordAt(in, at);
      int highAt = at + varintBytes(word) + Integer.BYTES;
      if (in.getLong(highAt) == wantedHigh) {
        read(in.position(at));
        if (isOf(wantedHigh, wantedLow)) {
          return true;
        }
        at = in.position();
      } else {
        stepKey(Long.compress(word, ~VARINT_FLAGS >>> (Long.SIZE - Byte.SIZE * varintBytes(word))));
        at = highAt + Long.BYTES;
        for (int field = 0; field < VARINTS_AFTER_FINGERPRINT; field++) {
          word = wordAt(in, at);
          at += varintBytes(word);
        }
        at += hasLabel(word) ? 2 * Long.BYTES : 0;
      }
    }
    return false;
  }

  void resolveSet(SetRows rows) {
    if (set % 2 == 1) {
      int first = (int) (set / 2) * SetRows.WORDS;
      setHigh = rows.word(first);
      setLow = rows.word(first + 1);
      set = 4 * rows.word(first + 2) + 2;
    } else if (set % 4 == 0) {
      setHigh = high;
      setLow = low();
    }
  }

  /** Whether the record has that fingerprint. */
  private boolean isOf(long wantedHigh, long wantedLow) {
    return high == wantedHigh && low() == wantedLow;
  }

  int era() {
    return era;
  }

  long key() {
    return key;
  }

  void copyTo(NameLookupResults found, int place) {
    found.put(place, era, address(), depth(), setHigh, setLow, set / 4);
  }

  void copyTo(NameRunWriter output) {
    output.add(high, low(), era, address(), depth(), setHigh, setLow, set / 4);
  }

  private void stepKey(long field) {
    key = (field >>> 1) + ((field & 1) == 1 ? 0 : key);
  }

  private static boolean hasLabel(long setField) {
    return (setField & 3) == 2;
  }

  /** The first byte is the lowest. */
  private static long wordAt(ByteBuffer in, int at) {
    return Long.reverseBytes(in.getLong(at));
  }

  private static int varintBytes(long word) {
    return (Long.numberOfTrailingZeros(~word & VARINT_FLAGS) >>> 3) + 1;
  }

  private long address() {
    return (packed & END_BIT) != 0 ? LinkAddress.dstOf(link) : link;
  }

  private int depth() {
    return (packed >>> 1) & NameRecord.MAX_DEPTH;
  }

  private long low() {
    return (key << REST_BITS) | (packed >>> FLAG_BITS);
  }
}
