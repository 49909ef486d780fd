package io.ringstream.home;

import static com.google.common.base.Preconditions.checkState;

import io.ringstream.forest.NameRecord;
import io.ringstream.forest.VarintBuffer;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The records that one window sends to one standby. A standby has seen no claim, so each has its
 * fingerprint. The fingerprints come first, so that the memtable can fetch all buckets at once.
 *
 * <pre>
 * binds  = watermark i64 | count, i32 | the fingerprints (16 bytes each) | a record for each
 * record = varint: depth (5 bits), grown (1), which set (2) | the step from the last address, varint
 *          | the set's label (16 bytes), if it is OTHER_SET | the size of its piece, varint, unless it is SAME_SET
 * </pre>
 */
final class StandbyBinds {
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int SET_SHIFT = 6;

  /** That of the record before. */
  private static final int SAME_SET = 0;

  /** The one whose label is the name's own fingerprint. */
  private static final int OWN_SET = 1;

  private static final int OTHER_SET = 2;

  private final VarintBuffer records = new VarintBuffer();
  private long[] fingerprints = new long[32];
  private int words;
  private int lastSet = Window.NONE;

  void add(Window window, int name) {
    if (words == fingerprints.length) {
      fingerprints = Arrays.copyOf(fingerprints, 2 * words);
    }
    fingerprints[words++] = window.high(name);
    fingerprints[words++] = window.low(name);
    int set = window.setOf[name];
    long high = window.sets.high(set);
    long low = window.sets.low(set);
    int which =
        set == lastSet
            ? SAME_SET
            : high == window.high(name) && low == window.low(name) ? OWN_SET : OTHER_SET;
    records
        .put(
            window.states[name]
                | (window.grown.get(name) ? ClaimCodec.GROWN : 0)
                | which << SET_SHIFT)
        .putAddress(window.address(name));
    if (which == OTHER_SET) {
      records.putLong(high).putLong(low);
    }
    if (which != SAME_SET) {
      records.put(window.sets.pieceSize(set));
    }
    lastSet = set;
  }

  byte[] toArray(long watermark) {
    byte[] rest = records.toArray();
    var out = ByteBuffer.allocate(HEADER_BYTES + words * Long.BYTES + rest.length);
    out.putLong(watermark).putInt(words / 2).asLongBuffer().put(fingerprints, 0, words);
    return out.put(out.capacity() - rest.length, rest).array();
  }

  static long watermarkOf(byte[] binds) {
    return ByteBuffer.wrap(binds).getLong();
  }

  /** Adds the records to the newest era, which must lack their names. */
  static void addTo(Memtable memtable, byte[] binds) {
    var bytes = ByteBuffer.wrap(binds).position(Long.BYTES);
    long[] fingerprints = new long[2 * bytes.getInt()];
    bytes.asLongBuffer().get(fingerprints);
    var in = new VarintBuffer(bytes.position(HEADER_BYTES + fingerprints.length * Long.BYTES));
    memtable.makeRoom(fingerprints.length / 2);
    long[] known = memtable.findAll(fingerprints);
    long setHigh = 0;
    long setLow = 0;
    long setSize = 0;
    for (int name = 0; name < known.length; name++) {
      checkState(known[name] == Memtable.NONE, "a name was won twice");
      long high = fingerprints[2 * name];
      long low = fingerprints[2 * name + 1];
      int flags = (int) in.get();
      long address = in.getAddress();
      int which = flags >> SET_SHIFT;
      if (which != SAME_SET) {
        setHigh = which == OWN_SET ? high : in.getLong();
        setLow = which == OWN_SET ? low : in.getLong();
        setSize = in.get();
      }
      memtable.bind(
          memtable.reserve(high, low, ClaimCodec.PENDING),
          address,
          flags & NameRecord.MAX_DEPTH,
          (flags & ClaimCodec.GROWN) != 0,
          setHigh,
          setLow,
          setSize);
    }
  }
}
