package io.ringstream.home;

import io.ringstream.forest.FingerprintCache;
import io.ringstream.metadata.RingEpochId;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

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
 * <p>A name's mark stands for its era in one ring epoch, and is 0 if that era had retired. So a new
 * ring epoch only notes which marks have lapsed, and need not read the cache.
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
  private long ringEpoch;

  /** In this ring epoch, an unretired era's mark is its number plus this. */
  private int markOffset = 1;

  private int lastMark;

  /** The eras that this node saw retired during {@link #ringEpoch}. */
  private int retired;

  /** The latest attempt of that ring epoch for which this node has fed a window. */
  private long attempt;

  private boolean closed;

  FeederCache(long bytes) {
    this.names = new FingerprintCache(bytes / (NAMES_PER_SET + 1) * NAMES_PER_SET);
    this.sets = new FingerprintCache(bytes / (NAMES_PER_SET + 1));
  }

  /**
   * Takes a later version of the metadata. A new ring epoch feeds the unretired eras again, and
   * their names may get other records. Only what was retired in the old epoch is known to last:
   * eras beyond that may have retired in an epoch that this node missed.
   */
  void follow(long newestEpoch, int newestRetired) {
    if (newestEpoch > ringEpoch) {
      lapseUnretired(newestRetired);
      attempt = 0;
    }
    ringEpoch = newestEpoch;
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

  /** A window of another ring epoch must neither read nor write the cache. */
  boolean isOf(RingEpochId id) {
    return !closed && id.ringEpoch() == ringEpoch;
  }

  /**
   * Notes an attempt of this ring epoch, and returns whether no later one is known. A new head may
   * undo rounds that had ended, so their names lapse.
   */
  boolean enter(@Nullable Attempt next) {
    if (next != null && next.isOfLaterHeadThan(attempt)) {
      lapseUnretired(retired);
    }
    attempt = Math.max(attempt, next == null ? 0 : next.number());
    return next == null || next.number() == attempt;
  }

  @Override
  public void close() {
    closed = true;
    names.close();
    sets.close();
  }

  private void lapseUnretired(int newestRetired) {
    lapsedMarks.set(Math.min(retired + markOffset, lastMark + 1), lastMark + 1);
    markOffset = lastMark + 1 - newestRetired;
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
