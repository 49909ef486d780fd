package io.ringstream.control;

import io.ringstream.api.Status;
import io.ringstream.forest.Extent;
import io.ringstream.plan.LayoutId;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What a node says of itself in each heartbeat.
 *
 * @param incarnation differs each time its process starts
 * @param stageCapacity the blocks that one of its stages holds
 * @param purgedThrough its disk holds nothing that the first so many orders dropped
 */
public record Vitals(
    long incarnation,
    long planVersion,
    Disk disk,
    int stageCapacity,
    int purgedThrough,
    List<Copy> copies,
    List<Kept> journals,
    Status.Delays delays) {

  /** {@code full} comes while there is still room for a cut to run. */
  public record Disk(double fill, boolean full) {}

  /**
   * Its copy of a group's log.
   *
   * @param complete it has caught up, and has no gap
   * @param members the group's members, as its log has them; empty while they change
   */
  public record Copy(int group, boolean complete, boolean leads, Set<Integer> members) {}

  /** A journal, of which that many bytes are synced and known to be those of that layout. */
  public record Kept(LayoutId layout, int stage, long bytes, boolean standsBy) {}

  Optional<Copy> copy(int group) {
    return copies.stream().filter(copy -> copy.group() == group).findFirst();
  }

  boolean keeps(LayoutId layout, int stage, Extent extent) {
    return extent.bytes() == 0
        || journals.stream()
            .anyMatch(
                kept ->
                    kept.layout().equals(layout)
                        && kept.stage() == stage
                        && kept.bytes() >= extent.bytes());
  }
}
