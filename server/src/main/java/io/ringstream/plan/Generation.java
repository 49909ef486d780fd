package io.ringstream.plan;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.ringstream.net.PeerFailure;

/**
 * One forest: its newest stages in a ring, and the retired ones in a directory on disk. A
 * generation that version 0.1 stored reads as one that has yet to be laid out, and is rebuilt.
 *
 * @param ordersThrough it is the graph after that many orders
 * @param layout grows whenever the ring has to start again from {@code base}
 * @param floor it answers at no watermark below this, since earlier rings may have answered there
 */
@JsonIgnoreProperties({"posts", "fullAt"})
public record Generation(
    long id,
    int ordersThrough,
    long layout,
    RingLayout ring,
    DirectoryLayout directory,
    Checkpoint base,
    long floor) {

  public Generation {
    ring = requireNonNullElse(ring, RingLayout.NONE);
    directory = requireNonNullElse(directory, DirectoryLayout.NONE);
  }

  /** One that has yet to be laid out. */
  public static Generation empty(long id, int ordersThrough, int shards) {
    return new Generation(
        id, ordersThrough, 0, RingLayout.NONE, DirectoryLayout.NONE, Checkpoint.empty(shards), 0);
  }

  public LayoutId layoutId() {
    return new LayoutId(id, layout);
  }

  public boolean isLaidOut() {
    return !ring.stages().isEmpty();
  }

  /**
   * Whether a stage may keep what it did after the base, in that earlier layout. The builder may:
   * all of that is below the floor and came through the same sealed stages, so the same links will
   * only find their work done.
   */
  public boolean mayBeAhead(int stage, long earlierLayout) {
    return stage == base.endStage() - 1 && layout == earlierLayout + 1;
  }

  public int head() {
    return ring.head().host();
  }

  public int builder() {
    return isLaidOut() ? ring.stages().getLast().host() : PeerFailure.NOBODY;
  }

  public Generation with(RingLayout next) {
    return new Generation(id, ordersThrough, layout, next, directory, base, floor);
  }

  public Generation with(DirectoryLayout next) {
    return new Generation(id, ordersThrough, layout, ring, next, base, floor);
  }

  public Generation withFloor(long watermark) {
    return new Generation(id, ordersThrough, layout, ring, directory, base, watermark);
  }

  /** The next layout. It has the stages of the checkpoint that are not yet retired. */
  public Generation restartedFrom(Checkpoint checkpoint) {
    Checkpoint start = checkpoint.startingAt(directory.retired());
    RingLayout open = ring.only(start.firstStage(), Math.max(1, start.endStage()));
    return new Generation(id, ordersThrough, layout + 1, open, directory, start, floor);
  }
}
