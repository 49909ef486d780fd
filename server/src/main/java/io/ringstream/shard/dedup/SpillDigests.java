package io.ringstream.shard.dedup;

import java.util.Arrays;

/**
 * A hash of each of a shard's last spills. A file carries the sum of those of its spills, so a
 * replica can tell whether a file is its own, whichever history of the log made it.
 *
 * @param end the number of the spill after the last
 * @param last one for each spill, oldest first. Releases before 0.4 kept none.
 */
public record SpillDigests(int end, long[] last) {
  /** The digest of a file that has a spill of an earlier release. */
  static final long UNKNOWN = 0;

  /** Many times as many as a shard makes in nine days. */
  private static final int MAX_KEPT = 1 << 15;

  public static SpillDigests none(int end) {
    return new SpillDigests(end, new long[0]);
  }

  static long ofBoth(long older, long newer) {
    return older == UNKNOWN || newer == UNKNOWN ? UNKNOWN : older + newer;
  }

  SpillDigests plus(long digest) {
    int dropped = last.length < MAX_KEPT ? 0 : 1;
    long[] longer = Arrays.copyOfRange(last, dropped, last.length + 1);
    longer[longer.length - 1] = digest;
    return new SpillDigests(end + 1, longer);
  }

  SpillDigests from(int spill) {
    return new SpillDigests(
        end, Arrays.copyOfRange(last, Math.max(0, spill - first()), last.length));
  }

  /** Whether a file with that range and digest has exactly these spills. */
  boolean vouchFor(SpillRange range, long digest) {
    return digest != UNKNOWN
        && range.from() >= first()
        && range.to() <= end
        && digest == Arrays.stream(last, range.from() - first(), range.to() - first()).sum();
  }

  private int first() {
    return end - last.length;
  }
}
