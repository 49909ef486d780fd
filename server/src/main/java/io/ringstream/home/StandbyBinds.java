package io.ringstream.home;

import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The records that one window sends to one standby. A standby has seen no claim, so each has its
 * fingerprint. The fingerprints come first, so that the memtable can fetch all buckets at once.
 *
 * <pre>
 * binds = watermark i64 | count, i32 | the fingerprints (16 bytes each) | their {@link BindRecords}
 * </pre>
 */
final class StandbyBinds {
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private final BindRecords records = new BindRecords();
  private long[] fingerprints = new long[32];
  private int words;

  void add(Window window, int name) {
    if (words == fingerprints.length) {
      fingerprints = Arrays.copyOf(fingerprints, 2 * words);
    }
    fingerprints[words++] = window.high(name);
    fingerprints[words++] = window.low(name);
    records.put(window, name);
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
    var in = new BindRecords(bytes.position(HEADER_BYTES + fingerprints.length * Long.BYTES));
    memtable.makeRoom(fingerprints.length / 2);
    long[] known = memtable.findAll(fingerprints);

    for (int name = 0; name < known.length; name++) {
      checkState(known[name] == Memtable.NONE, "a name was won twice");
      memtable.prefetchBuckets(fingerprints, name);
      long high = fingerprints[2 * name];
      long low = fingerprints[2 * name + 1];
      in.bindNext(memtable, memtable.reserve(high, low, ClaimCodec.PENDING));
    }
  }
}
