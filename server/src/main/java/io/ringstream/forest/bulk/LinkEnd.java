package io.ringstream.forest.bulk;

import io.ringstream.model.LinkAddress;

/**
 * One end of a link, as a long.
 *
 * <pre>
 * 0 | position (50 bits) | shard (11) | is the destination (1) | is a leaf (1)
 * </pre>
 */
final class LinkEnd {
  static final long NONE = -1;
  static final long LEAF = 1;
  static final long DST = 2;

  private LinkEnd() {}

  static long source(int shard, long position) {
    return (position * LinkAddress.MAX_SHARDS + shard) << 2;
  }

  /** The same for both ends of a link. */
  private static long order(long end) {
    return end >>> 2;
  }

  /** A random rank for the link, which differs from round to round and from all other links'. */
  static long rank(long end, int round) {
    return scramble(order(end) + scramble(round));
  }

  /** SplitMix64's finalizer, which is one to one. */
  static long scramble(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }

  static long opposite(long end) {
    return end ^ DST;
  }

  static boolean isDst(long end) {
    return (end & DST) != 0;
  }

  static boolean isLeaf(long end) {
    return (end & LEAF) != 0;
  }

  /** As a {@link LinkAddress} with its end. */
  static long address(long end) {
    long order = order(end);
    long link =
        LinkAddress.of((int) (order % LinkAddress.MAX_SHARDS), order / LinkAddress.MAX_SHARDS);
    return isDst(end) ? LinkAddress.dstOf(link) : link;
  }
}
