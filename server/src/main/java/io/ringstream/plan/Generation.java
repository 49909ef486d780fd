package io.ringstream.plan;

import io.ringstream.net.PeerFailure;
import java.util.List;

/**
 * One forest, and the ring that holds it.
 *
 * @param ordersThrough it is the graph after that many orders
 * @param layout grows whenever the stages have to start again from {@code base}
 * @param posts the stages so far, from the head on; within one layout they only grow in number
 * @param floor it answers at no watermark below this, since earlier rings may have answered there
 * @param fullAt 0, or else it stands still at {@code base} until the cluster has more room than
 *     this
 */
public record Generation(
    long id,
    int ordersThrough,
    long layout,
    List<Post> posts,
    Checkpoint base,
    long floor,
    long fullAt) {

  /** One that has yet to be laid out. */
  public static Generation empty(long id, int ordersThrough, int shards) {
    return new Generation(id, ordersThrough, 0, List.of(), Checkpoint.empty(shards), 0, 0);
  }

  public LayoutId layoutId() {
    return new LayoutId(id, layout);
  }

  public boolean isFull() {
    return fullAt > 0;
  }

  /** Whether it filled before it reached any watermark at which it may answer. */
  public boolean isStranded() {
    return isFull() && base.watermark() < floor;
  }

  /**
   * Whether a stage may keep what it did after the base, in that earlier layout. The builder may:
   * all of that is below the floor and came through the same sealed stages, so the same links will
   * only find their work done. But a full ring answers at its base, and must stand exactly there.
   */
  public boolean mayBeAhead(int stage, long earlierLayout) {
    return stage == base.stages().size() - 1 && layout == earlierLayout + 1 && !isFull();
  }

  public int head() {
    return posts.isEmpty() ? PeerFailure.NOBODY : posts.getFirst().host();
  }

  public int builder() {
    return posts.isEmpty() ? PeerFailure.NOBODY : posts.getLast().host();
  }

  public Generation withPosts(List<Post> all) {
    return new Generation(id, ordersThrough, layout, List.copyOf(all), base, floor, fullAt);
  }

  public Generation withFloor(long watermark) {
    return new Generation(id, ordersThrough, layout, posts, base, watermark, fullAt);
  }

  public Generation withFullAt(long room) {
    return new Generation(id, ordersThrough, layout, posts, base, floor, room);
  }

  /** The next layout, which starts from {@code checkpoint} and has only the stages open by then. */
  public Generation restartedFrom(Checkpoint checkpoint) {
    List<Post> open = posts.stream().limit(Math.max(1, checkpoint.stages().size())).toList();
    return new Generation(id, ordersThrough, layout + 1, open, checkpoint, floor, fullAt);
  }
}
