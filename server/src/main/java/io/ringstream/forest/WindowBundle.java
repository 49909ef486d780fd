package io.ringstream.forest;

import java.nio.ByteBuffer;

/**
 * What one window of links sends through a ring whose names have homes. The builder does one
 * operation for each set, growth and join. It copies the addresses of new names without reading
 * them.
 *
 * <pre>
 * bundle = the length of each section, an i32 each | the number of sets i32 | the sections
 * set    = label (16 bytes) | varint: 2 * size + 1 if its id is not its label | that id (16 bytes)
 * growth = varint set | varint: 2 * names + 1 if the smallest follows | the smallest fingerprint (16 bytes)
 *          | the first name's address | varint: where the others' addresses begin in the lists
 * join   = varint source set | varint destination set | the link's address
 * counts = varint names in pieces | varint size of the largest | for each bucket of sizes up to that: varint pieces
 * </pre>
 *
 * {@link AddressLists} describes the zones and lists, and {@link VarintBuffer} the addresses.
 */
final class WindowBundle {
  static final int HEADER_BYTES = (Section.values().length + 1) * Integer.BYTES;

  private final ByteBuffer bytes;
  private final long[] labels;
  private final long[] sizes;
  private final long[] ids;

  /** The sections, in their order. */
  enum Section {
    SETS,
    GROWTHS,
    JOINS,
    PIECE_COUNTS,
    PIECE_ZONES,
    PIECES,
    GROWTH_LISTS
  }

  WindowBundle(byte[] encoded) {
    this.bytes = ByteBuffer.wrap(encoded);
    this.sizes = new long[bytes.getInt(HEADER_BYTES - Integer.BYTES)];
    this.labels = new long[2 * sizes.length];
    this.ids = new long[labels.length];
    var in = new VarintBuffer(section(Section.SETS));
    for (int set = 0; set < sizes.length; set++) {
      long high = in.getLong();
      long low = in.getLong();
      long code = in.get();
      boolean hasId = code % 2 == 1;
      relabel(set, high, low, code / 2, hasId ? in.getLong() : high, hasId ? in.getLong() : low);
    }
  }

  static void putSet(VarintBuffer out, long high, long low, long size, long idHigh, long idLow) {
    boolean hasId = idHigh != high || idLow != low;
    out.putLong(high).putLong(low).put(2 * size + (hasId ? 1 : 0));
    if (hasId) {
      out.putLong(idHigh).putLong(idLow);
    }
  }

  /** The bundle, with its sets as they have been relabelled. */
  byte[] encode() {
    var sets = new VarintBuffer();
    for (int set = 0; set < sizes.length; set++) {
      putSet(sets, labels[2 * set], labels[2 * set + 1], sizes[set], idHigh(set), idLow(set));
    }
    int rest = HEADER_BYTES + bytes.getInt(0);
    var out = ByteBuffer.allocate(HEADER_BYTES + sets.position() + bytes.limit() - rest);
    out.put(bytes.array(), 0, HEADER_BYTES).putInt(0, sets.position());
    sets.drainTo(out);
    return out.put(bytes.array(), rest, bytes.limit() - rest).array();
  }

  ByteBuffer section(Section wanted) {
    int offset = HEADER_BYTES;
    bytes.rewind();
    for (Section section : Section.values()) {
      if (section == wanted) {
        break;
      }
      offset += bytes.getInt();
    }
    return bytes.slice(offset, bytes.getInt());
  }

  /** The labels of all sets, two longs each. */
  long[] labels() {
    return labels;
  }

  long size(int set) {
    return sizes[set];
  }

  long idHigh(int set) {
    return ids[2 * set];
  }

  long idLow(int set) {
    return ids[2 * set + 1];
  }

  void relabel(int set, long high, long low, long size, long idHigh, long idLow) {
    labels[2 * set] = high;
    labels[2 * set + 1] = low;
    sizes[set] = size;
    ids[2 * set] = idHigh;
    ids[2 * set + 1] = idLow;
  }
}
