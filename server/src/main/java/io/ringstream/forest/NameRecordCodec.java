package io.ringstream.forest;

import static com.google.common.base.Preconditions.checkArgument;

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

  // Where the record that was skimmed last has the fields between its key and its set.
  private byte[] skimmed = {};
  private int bodyFrom;
  private int bodyTo;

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
    putVarint(out, opensBucket ? 2 * key + 1 : 2 * (key - lastKey));
    out.putInt(packed).putLong(high);
    putVarint(out, nameEra);
    putVarint(out, LinkAddress.shard(address));
    putVarint(out, LinkAddress.position(address));
  }

  void writeSet(ByteBuffer out, int row, long labelHigh, long labelLow, long size) {
    if (row != NO_ROW) {
      putVarint(out, 2L * row + 1);
    } else if (isOf(labelHigh, labelLow)) {
      putVarint(out, 4 * size);
    } else {
      putVarint(out, 4 * size + 2);
      out.putLong(labelHigh).putLong(labelLow);
    }
  }

  /**
   * Writes the record that the other codec has {@linkplain #skim skimmed}. With {@link #NO_ROW}, it
   * must have resolved the set, or have one that is no row.
   */
  void writeCopy(ByteBuffer out, boolean opensBucket, NameRecordCodec other, int row) {
    putVarint(out, opensBucket ? 2 * other.key + 1 : 2 * (other.key - key));
    key = other.key;
    out.put(other.skimmed, other.bodyFrom, other.bodyTo - other.bodyFrom);
    long setField = row == NO_ROW ? other.set : 2L * row + 1;
    putVarint(out, setField);
    if (hasLabel(setField)) {
      out.putLong(other.setHigh).putLong(other.setLow);
    }
  }

  /**
   * Like {@link #read}, but it leaves the era and the address in the buffer, which must go on for a
   * word after the record.
   */
  void skim(ByteBuffer in) {
    int at = in.position();
    long word = wordAt(in, at);
    stepKey(varintOf(word));
    skimmed = in.array();
    bodyFrom = at + varintBytes(word);
    packed = in.getInt(bodyFrom);
    high = in.getLong(bodyFrom + Integer.BYTES);
    at = bodyFrom + Integer.BYTES + Long.BYTES;
    for (int field = 1; field < VARINTS_AFTER_FINGERPRINT; field++) {
      at += varintBytes(wordAt(in, at));
    }
    bodyTo = at;
    word = wordAt(in, at);
    set = varintOf(word);
    in.position(at + varintBytes(word));
    if (hasLabel(set)) {
      setHigh = in.getLong();
      setLow = in.getLong();
    }
  }

  /** The row of the record's set, or {@link #NO_ROW}, until the set is resolved. */
  int row() {
    return (set & 1) == 1 ? (int) (set / 2) : NO_ROW;
  }

  /** The row that the output gives to the record's set, once that is resolved. */
  int rowIn(NameRunWriter output) {
    return output.rowOf(setHigh, setLow, set / 4);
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
        stepKey(varintOf(word));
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

  long high() {
    return high;
  }

  long low() {
    return (key << REST_BITS) | (packed >>> FLAG_BITS);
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

  /** Without a branch on its length. The buffer must go on for a word, which it overwrites. */
  private static void putVarint(ByteBuffer out, long number) {
    checkArgument(number >>> (7 * Long.BYTES) == 0, "a varint overflows its word");
    int moreBytes = (Long.SIZE - 1 - Long.numberOfLeadingZeros(number | 1)) / 7;
    long flags = VARINT_FLAGS & ((1L << (Byte.SIZE * moreBytes)) - 1);
    int at = out.position();
    out.putLong(at, Long.reverseBytes(Long.expand(number, ~VARINT_FLAGS) | flags));
    out.position(at + moreBytes + 1);
  }

  private static long varintOf(long word) {
    return Long.compress(word, ~VARINT_FLAGS >>> (Long.SIZE - Byte.SIZE * varintBytes(word)));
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
}
