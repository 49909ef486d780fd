package io.ringstream.forest;

import java.nio.ByteBuffer;

/**
 * What one window of links sends through a ring whose names have homes. The builder does one
 * operation for each set, growth and join. It copies the addresses of new names without reading
 * them.
 *
 * <pre>
 * bundle = the length of each section, an i32 each | the sections
 * set    = label (16 bytes) | size i64 | id (16 bytes)
 * growth = varint set | varint: 2 * names + 1 if the smallest follows | the smallest fingerprint (16 bytes)
 *          | the first name's address | varint: where the others' addresses begin in the lists
 * join   = varint source set | varint destination set | the link's address
 * counts = varint names in pieces | varint size of the largest | for each bucket of sizes up to that: varint pieces
 * </pre>
 *
 * {@link AddressLists} describes the zones and lists, and {@link VarintBuffer} the addresses. Sets
 * have a fixed size, so that a sealed stage can relabel them in place.
 */
final class WindowBundle {
  static final int HEADER_BYTES = Section.values().length * Integer.BYTES;

  private static final int SET_BYTES = 40;

  private final ByteBuffer bytes;
  private final ByteBuffer sets;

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
    this.sets = section(Section.SETS);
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
    long[] labels = new long[2 * (sets.limit() / SET_BYTES)];
    for (int half = 0; half < labels.length; half++) {
      labels[half] = sets.getLong(half / 2 * SET_BYTES + half % 2 * Long.BYTES);
    }
    return labels;
  }

  long size(int set) {
    return sets.getLong(set * SET_BYTES + 16);
  }

  long idHigh(int set) {
    return sets.getLong(set * SET_BYTES + 24);
  }

  long idLow(int set) {
    return sets.getLong(set * SET_BYTES + 32);
  }

  void relabel(int set, long high, long low, long size, long idHigh, long idLow) {
    sets.position(set * SET_BYTES).putLong(high).putLong(low).putLong(size);
    sets.putLong(idHigh).putLong(idLow);
  }
}
