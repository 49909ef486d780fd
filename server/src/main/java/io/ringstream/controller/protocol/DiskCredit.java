package io.ringstream.controller.protocol;

/**
 * The room on the disks that a shard may use up: that many packed bytes, or the forest of that many
 * links, or a share of each.
 */
public record DiskCredit(long bytes, long links) {
  public static final DiskCredit NONE = new DiskCredit(0, 0);
  public static final DiskCredit UNLIMITED = new DiskCredit(Long.MAX_VALUE, Long.MAX_VALUE);

  /** So little that the disks' margin holds it even if every shard takes it at once. */
  public static final DiskCredit SMALL = new DiskCredit(2 << 20, 16_384);

  public DiskCredit plus(DiskCredit more) {
    return new DiskCredit(bytes + more.bytes, links + more.links);
  }

  public boolean covers(long batchBytes, long batchLinks) {
    return partFor(batchBytes, batchLinks) <= 1;
  }

  /** The part of this credit that a batch uses up. */
  public double partFor(long batchBytes, long batchLinks) {
    return batchBytes / Math.max(0.5, (double) bytes) + batchLinks / Math.max(0.5, (double) links);
  }

  /** Other shards fill the same disks meanwhile, so a large credit halves every second. */
  public DiskCredit aged(long millis) {
    int halvings = Math.clamp(millis / 1_000, 0, Long.SIZE - 1);
    return new DiskCredit(
        Math.max(bytes >> halvings, Math.min(bytes, SMALL.bytes)),
        Math.max(links >> halvings, Math.min(links, SMALL.links)));
  }
}
