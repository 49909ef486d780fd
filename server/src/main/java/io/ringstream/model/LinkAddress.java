package io.ringstream.model;

/**
 * The permanent address of a stored link, as one long. The forest keeps addresses in place of
 * names.
 *
 * <pre>
 * 0 (2 bits) | end (1) | shard (11) | position (50)
 * </pre>
 *
 * The end is set only where the address stands for an entity: 0 for the source, 1 for the other.
 */
public final class LinkAddress {
  public static final int MAX_SHARDS = 1 << 11;
  private static final int POSITION_BITS = 50;
  private static final long DST = 1L << 61;

  private LinkAddress() {}

  public static long of(int shard, long position) {
    return (long) shard << POSITION_BITS | position;
  }

  public static int shard(long address) {
    return (int) (address >>> POSITION_BITS) & (MAX_SHARDS - 1);
  }

  public static long position(long address) {
    return address & ((1L << POSITION_BITS) - 1);
  }

  /** Whether the link is among those up to these positions. A shard that they lack had none. */
  public static boolean isBefore(long address, long[] positions) {
    return shard(address) < positions.length && position(address) < positions[shard(address)];
  }

  public static long dstOf(long link) {
    return link | DST;
  }

  /** Returns the address without its end bit. */
  public static long linkOf(long address) {
    return address & ~DST;
  }

  public static boolean isDst(long address) {
    return (address & DST) != 0;
  }

  /** A link's address with the shard last, so that older links have smaller numbers. */
  static long byAge(long link) {
    return position(link) * MAX_SHARDS + shard(link);
  }

  /** With the end as its lowest bit, so that the entities of nearby links have nearby numbers. */
  public static long endLast(long address) {
    return linkOf(address) << 1 | (isDst(address) ? 1 : 0);
  }

  public static long ofEndLast(long number) {
    return number >>> 1 | (number & 1) * DST;
  }
}
