package io.ringstream.forest.base;

import io.ringstream.model.LinkAddress;

/**
 * Stores a {@link LinkAddress} with its end in as few bytes as one base needs.
 *
 * <pre>
 * 1 + 2 * (position * shards + shard) + end, or 0 for no link
 * </pre>
 */
public record AddressPacking(int shards, int bytes) {
  public static final long NO_LINK = -1;

  /** All positions are below {@code endPosition}. One bit is left to spare. */
  public static AddressPacking of(int shards, long endPosition) {
    int bits = 1 + Long.SIZE - Long.numberOfLeadingZeros(1 + 2 * endPosition * shards);
    return new AddressPacking(shards, Math.ceilDiv(bits, Byte.SIZE));
  }

  long pack(long address) {
    if (address == NO_LINK) {
      return 0;
    }
    long link = LinkAddress.position(address) * shards + LinkAddress.shard(address);
    return 1 + 2 * link + (LinkAddress.isDst(address) ? 1 : 0);
  }

  long unpack(long packed) {
    if (packed == 0) {
      return NO_LINK;
    }
    long link = (packed - 1) / 2;
    long address = LinkAddress.of((int) (link % shards), link / shards);
    return packed % 2 == 0 ? LinkAddress.dstOf(address) : address;
  }
}
