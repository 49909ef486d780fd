package io.ringstream.home;

import io.ringstream.forest.NameRecord;
import io.ringstream.forest.VarintBuffer;
import java.nio.ByteBuffer;

/**
 * The records that one window sends to a home or to a standby, from feature level 3 on. It is
 * either written or read from its start.
 *
 * <pre>
 * record = depth (5 bits), grown (1) and which set (2), varint | the step from the last address, varint
 *          | the set's label (16 bytes), if it is OTHER_SET | the size of its piece, varint, unless it is SAME_SET
 * a home's bind = the step from the last bind's entry, varint | record
 * </pre>
 */
final class BindRecords {
  private static final int SET_SHIFT = 6;

  /** That of the record before. */
  private static final int SAME_SET = 0;

  private static final int OTHER_SET = 1;

  /** The one whose label is the name's own fingerprint. */
  private static final int OWN_SET = 2;

  private final VarintBuffer bytes;
  private int lastSet = Window.NONE;
  private int lastEntry;
  private long setHigh;
  private long setLow;
  private long setSize;

  BindRecords() {
    this.bytes = new VarintBuffer();
  }

  BindRecords(ByteBuffer buffer) {
    this.bytes = new VarintBuffer(buffer);
  }

  /** For a home. The entries must rise. */
  void put(int entry, Window window, int name) {
    bytes.put(entry - lastEntry);
    lastEntry = entry;
    put(window, name);
  }

  /** For a standby. */
  void put(Window window, int name) {
    int set = window.setOf[name];
    long high = window.sets.high(set);
    long low = window.sets.low(set);
    boolean isOwn = high == window.high(name) && low == window.low(name);
    int which = set == lastSet ? SAME_SET : isOwn ? OWN_SET : OTHER_SET;
    int grown = window.grown.get(name) ? ClaimCodec.GROWN : 0;
    bytes.put(window.states[name] | grown | which << SET_SHIFT).putAddress(window.address(name));
    if (which == OTHER_SET) {
      bytes.putLong(high).putLong(low);
    }
    if (which != SAME_SET) {
      bytes.put(window.sets.pieceSize(set));
    }
    lastSet = set;
  }

  byte[] toArray() {
    return bytes.toArray();
  }

  /** Reads all of a home's binds, and returns their number. */
  int bindAll(Memtable memtable, long eraStart) {
    int binds = 0;
    for (long entry = eraStart; bytes.hasRemaining(); binds++) {
      entry += bytes.get();
      bindNext(memtable, entry);
    }
    return binds;
  }

  void bindNext(Memtable memtable, long entry) {
    int flags = (int) bytes.get();
    long address = bytes.getAddress();
    int which = flags >> SET_SHIFT;
    if (which != SAME_SET) {
      setHigh = which == OWN_SET ? memtable.high(entry) : bytes.getLong();
      setLow = which == OWN_SET ? memtable.low(entry) : bytes.getLong();
      setSize = bytes.get();
    }
    boolean grown = (flags & ClaimCodec.GROWN) != 0;
    memtable.bind(entry, address, flags & NameRecord.MAX_DEPTH, grown, setHigh, setLow, setSize);
  }
}
