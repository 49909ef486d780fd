package io.ringstream.harness.flood;

import io.ringstream.api.Job;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Works out from the batches' watermarks what every answer must have been. */
final class FloodJudge {
  private static final long NEVER = Long.MAX_VALUE;

  private final Sites sites;
  private final long[] watermarks;
  private final long cutScope;
  private final long cutWatermark;
  private final List<long[]> keptBySite;
  private final List<long[]> droppedBySite;

  /** An answer about one new name of a batch. */
  sealed interface Claim {
    int batch();

    /** The highest watermark that this generator had seen before it asked. */
    long freshAt();

    long watermark();
  }

  record Size(int batch, long freshAt, long watermark, long size) implements Claim {}

  record Connected(int batch, long freshAt, long watermark, int site, boolean connected)
      implements Claim {}

  /** {@code cut} is the cut of the odd batches, if it is done. */
  FloodJudge(Sites sites, long[] watermarks, Optional<Job> cut) {
    this.sites = sites;
    this.watermarks = watermarks;
    this.cutScope = cut.map(Job::scope).orElse(-1L);
    this.cutWatermark = cut.map(Job::watermark).orElse(NEVER);
    this.keptBySite = watermarksBySite(batch -> !isCut(batch));
    this.droppedBySite = watermarksBySite(this::isCut);
  }

  boolean isRight(Claim claim) {
    long watermark = claim.watermark();
    int site = sites.siteOf(claim.batch());
    boolean exists = exists(claim.batch(), watermark);
    return watermark >= claim.freshAt()
        && switch (claim) {
          case Size size -> size.size() == (exists ? sizeOf(site, watermark) : 0);
          case Connected pair -> pair.connected() == (exists && pair.site() == site);
        };
  }

  long sizeOf(int site, long watermark) {
    long batches =
        (long) countUpTo(keptBySite.get(site), watermark)
            + (watermark < cutWatermark ? countUpTo(droppedBySite.get(site), watermark) : 0);
    return batches == 0 ? 0 : 1 + Sites.HOSTS + batches * Sites.NEW_NAMES;
  }

  private boolean exists(int batch, long watermark) {
    return watermarks[batch] <= watermark && !(isCut(batch) && watermark >= cutWatermark);
  }

  private boolean isCut(int batch) {
    return batch % 2 == 1 && watermarks[batch] <= cutScope;
  }

  private List<long[]> watermarksBySite(IntPredicate wanted) {
    List<LongStream.Builder> bySite =
        Stream.generate(LongStream::builder).limit(Sites.SITES).toList();
    IntStream.range(0, watermarks.length)
        .filter(wanted)
        .forEach(batch -> bySite.get(sites.siteOf(batch)).add(watermarks[batch]));
    return bySite.stream().map(all -> all.build().sorted().toArray()).toList();
  }

  private static int countUpTo(long[] sorted, long watermark) {
    int low = 0;
    for (int high = sorted.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (sorted[middle] <= watermark) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
