package io.ringstream.forest;

import io.ringstream.forest.NameRecord.FirstSet;
import io.ringstream.model.Label;
import io.ringstream.model.LinkAddress;
import io.ringstream.model.Varints;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;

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

  // The record that was written or read last.
  private long key;
  private int packed;
  private long high;
  private int era;
  private long link;
  private long set;
  private long setHigh;
  private long setLow;

  void write(ByteBuffer out, NameRecord name, boolean opensBucket, int setRow) {
    long low = name.fingerprint().low();
    long lastKey = key;
    key = DirectoryPartitioner.key(low);
    Varints.put(out, opensBucket ? 2 * key + 1 : 2 * (key - lastKey));
    out.putInt(
        (int) low << FLAG_BITS | name.depth() << 1 | (LinkAddress.isDst(name.address()) ? 1 : 0));
    out.putLong(name.fingerprint().high());
    Varints.put(out, name.era());
    Varints.put(out, LinkAddress.shard(name.address()));
    Varints.put(out, LinkAddress.position(name.address()));
    if (setRow != NO_ROW) {
      Varints.put(out, 2L * setRow + 1);
    } else if (name.set().label().equals(name.fingerprint())) {
      Varints.put(out, 4 * name.set().size());
    } else {
      Varints.put(out, 4 * name.set().size() + 2);
      out.putLong(name.set().label().high()).putLong(name.set().label().low());
    }
  }

  /** Reads the next record without making an object, since a lookup passes over most. */
  void read(ByteBuffer in) {
    long keyField = Varints.get(in);
    key = keyField / 2 + (keyField % 2 == 1 ? 0 : key);
    packed = in.getInt();
    high = in.getLong();
    era = (int) Varints.get(in);
    link = LinkAddress.of((int) Varints.get(in), Varints.get(in));
    set = Varints.get(in);
    if (set % 4 == 2) {
      setHigh = in.getLong();
      setLow = in.getLong();
    }
  }

  boolean hasRead(long wantedHigh, long wantedLow) {
    return high == wantedHigh && low() == wantedLow;
  }

  /** The record that was read last. */
  NameRecord record(IntFunction<FirstSet> setsByRow) {
    var fingerprint = new Label(high, low());
    return new NameRecord(
        fingerprint,
        era,
        (packed & 1) == 1 ? LinkAddress.dstOf(link) : link,
        (packed >>> 1) & NameRecord.MAX_DEPTH,
        set % 2 == 1
            ? setsByRow.apply((int) (set / 2))
            : new FirstSet(set % 4 == 0 ? fingerprint : new Label(setHigh, setLow), set / 4));
  }

  private long low() {
    return (key << REST_BITS) | (packed >>> FLAG_BITS);
  }
}
