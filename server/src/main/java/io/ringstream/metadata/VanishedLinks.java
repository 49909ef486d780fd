package io.ringstream.metadata;

/**
 * Says whether links that counted at a watermark may be gone. Whatever was worked out from the
 * links, such as a count, holds only for the history that it saw.
 */
public final class VanishedLinks {
  /** It may be any number. */
  public static final long UNKNOWN = Long.MAX_VALUE;

  private VanishedLinks() {}

  /** Whether the links can no longer be read as they were at that watermark. */
  public static boolean anyAfter(ClusterMetadata metadata, long watermark) {
    return metadata.jobs().dropAfter(watermark).isPresent()
        || ShardGaps.anyAfter(metadata, watermark);
  }

  /**
   * How many have gone since that watermark, or {@link #UNKNOWN}. The metadata forgets most retired
   * jobs, but never the last that took effect.
   */
  public static long countAfter(ClusterMetadata metadata, long watermark) {
    long dropped = 0;
    for (JobRecord job : metadata.jobs().all()) {
      if (job.state() instanceof JobRecord.Done done && done.watermark() > watermark) {
        if (job.number() <= metadata.jobs().retired()) {
          return UNKNOWN;
        }
        dropped += done.dropped();
      }
    }
    return ShardGaps.anyAfter(metadata, watermark) ? UNKNOWN : dropped;
  }
}
