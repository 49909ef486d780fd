package io.ringstream.home;

import io.ringstream.forest.FingerprintCache;
import io.ringstream.metadata.RingEpochId;
import java.util.BitSet;

/**
 * What a node that feeds windows remembers of one generation, so that a frequent name or set needs
 * no request.
 *
 * <pre>
 * names: fingerprint to a label of its set | mark (23 bits), size (36), depth (5)
 * sets:  label to a later label of its set | POINTER
 *        root  to its id                   | retired stages (23 bits), size or 0 if it has no record (36), 0 (5)
 * </pre>
 *
 * A pointer comes from a retired stage, so it stays true. A root is one only for its number of
 * retired stages.
 *
 * <p>A name's mark stands for its era under one {@link RoundOrigin}, and is 0 if that era had
 * retired. So a new origin only notes which marks have lapsed, and need not read the cache.
 */
final class FeederCache implements AutoCloseable {
  static final long POINTER = -1;
  private static final int DEPTH_BITS = 5;
  private static final int SIZE_BITS = 36;
  private static final int STAGE_BITS = 23;
  private static final int NAMES_PER_SET = 7;

  final FingerprintCache names;
  final FingerprintCache sets;
  private final BitSet lapsedMarks = new BitSet();
  private RoundOrigin origin = RoundOrigin.NONE;

  /** Under this origin, an unretired era's mark is its number plus this. */
  private int markOffset = 1;

  private int lastMark;

  /** The eras that are known to have retired under {@link #origin} or an earlier one. */
  private int retired;

  /** The latest attempt of that origin for which this node has fed a window. */
  private long attempt;

  private boolean closed;

  FeederCache(long bytes) {
    this.names = new FingerprintCache(bytes / (NAMES_PER_SET + 1) * NAMES_PER_SET);
    this.sets = new FingerprintCache(bytes / (NAMES_PER_SET + 1));
  }

  /**
   * Takes the news, from the metadata or from a window, that so many eras had retired under that
   * origin. A later origin makes the names of all eras lapse that were not known to be retired
   * before it: it may have fed those again, and retired them since.
   */
  void follow(RoundOrigin seen, int retiredThen) {
    int newestRetired = Math.max(retired, retiredThen);
    if (seen.isAfter(origin)) {
      lapsedMarks.set(Math.min(retired + markOffset, lastMark + 1), lastMark + 1);
      markOffset = lastMark + 1 - newestRetired;
      origin = seen;
      attempt = 0;
    }
    retired = newestRetired;
  }

  /** The mark for a name of that era, which is about to be cached. */
  int markOf(int era) {
    int mark = era < retired ? 0 : era + markOffset;
    lastMark = Math.max(lastMark, mark);
    return mark;
  }

  /** Whether a name that was cached with that number still has its record. */
  boolean isCurrent(long number) {
    return !lapsedMarks.get(stageOf(number));
  }

  boolean isOf(RingEpochId id) {
    return id.ringEpoch() == origin.ringEpoch();
  }

  /**
   * Call this before each step of a window. Returns false if a later origin or attempt is known,
   * and the window must then neither read nor write the cache.
   */
  boolean enter(WindowFeeder.Context round) {
    RoundOrigin its = RoundOrigin.of(round);
    follow(its, round.retired());
    if (closed || !its.equals(origin)) {
      return false;
    }
    attempt = Math.max(attempt, Attempt.numberOf(round.attempt()));
    return round.attempt() == null || round.attempt().number() == attempt;
  }

  @Override
  public void close() {
    closed = true;
    names.close();
    sets.close();
  }

  static boolean fits(int stage, long size) {
    return stage >>> STAGE_BITS == 0 && size >>> SIZE_BITS == 0;
  }

  static long pack(int stage, long size, int depth) {
    return ((long) stage << SIZE_BITS | size) << DEPTH_BITS | depth;
  }

  static long withoutSize(long number) {
    return pack(stageOf(number), 0, depthOf(number));
  }

  static int stageOf(long number) {
    return (int) (number >>> (SIZE_BITS + DEPTH_BITS));
  }

  static long sizeOf(long number) {
    return (number >>> DEPTH_BITS) & ((1L << SIZE_BITS) - 1);
  }

  static byte depthOf(long number) {
    return (byte) (number & ((1 << DEPTH_BITS) - 1));
  }
}
