package io.ringstream.shard.store;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.Set;

/**
 * The files that a replica had when it finished a purge. They tell a file from before that purge,
 * which a restore may put back, from one that the purge has checked or that was made later.
 *
 * @param end the purged jobs touch no link from this position on, and the log's snapshot reached it
 * @param lastSerial every segment with a higher serial was written after the purge
 * @param fingerprints of the segments, and of the files of the index and the counts of pairs
 */
public record PurgedFiles(long end, long lastSerial, Set<Long> fingerprints) {
  /** Every file fits this. */
  public static final PurgedFiles NONE = new PurgedFiles(0, 0, Set.of());

  /** A hash of the numbers that describe a file. It is stored, so it must never change. */
  public static long fingerprint(long... numbers) {
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    Arrays.stream(numbers).forEach(hasher::putLong);
    return hasher.hash().asLong();
  }

  /** Whether the purge has checked that file, or had no need to. */
  public boolean covers(PositionRange span, long fingerprint) {
    return span.from() >= end || fingerprints.contains(fingerprint);
  }

  boolean covers(ClosedSegment segment) {
    return segment.serial() > lastSerial || covers(segment.span(), segment.fingerprint());
  }
}
