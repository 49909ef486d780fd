package io.ringstream.controller.state;

import io.ringstream.api.Changes;
import io.ringstream.controller.protocol.ChangeMessages.StoredStep;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.ShardPositions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One forest's feed of changes, as the controller has committed it.
 *
 * @param steps oldest first
 */
public record ChangeFeed(Cursor cursor, List<StoredStep> steps) {
  /** For all forests together. Every snapshot of the controller writes this much again. */
  static final long MAX_BYTES = 8 << 20;

  private static final int BYTES_BESIDE_GROUPS = 512;

  /**
   * How far the feed has followed a generation.
   *
   * @param ringEpoch one in which a round is known to have ended at these positions, or else {@link
   *     #NO_EPOCH}
   * @param watermark where the next step begins
   * @param positions those of that watermark, unless an era has ended within the step
   * @param open the groups that have changed between the two, or null if that is unknown
   */
  public record Cursor(
      long generation, long ringEpoch, long watermark, long[] positions, byte @Nullable [] open) {
    public static final long NO_EPOCH = -1;
  }

  /**
   * A change to a feed, in the controller's log.
   *
   * @param cursor null if the feed ends
   */
  public record Update(
      String view, @Nullable Cursor cursor, boolean dropsEarlier, List<StoredStep> steps) {
    public long bytes() {
      byte[] open = cursor == null ? null : cursor.open();
      return bytesOf(steps) + (open == null ? 0 : open.length);
    }
  }

  /** Where a round of that ring must end, or null if one has. */
  public long @Nullable [] stopFor(ForestGeneration generation) {
    return cursor.generation() == generation.id() && cursor.ringEpoch() != generation.ringEpoch()
        ? cursor.positions()
        : null;
  }

  /** Whether the feed has yet to learn what that generation did before those positions. */
  public boolean lacks(ForestGeneration generation, long[] positions) {
    return cursor.generation() == generation.id()
        && !ShardPositions.hasReached(cursor.positions(), positions);
  }

  /** The feeds of all forests after those updates. The largest makes room for the others. */
  static Map<String, ChangeFeed> apply(Map<String, ChangeFeed> before, List<Update> updates) {
    if (updates.isEmpty()) {
      return before;
    }
    var feeds = new TreeMap<>(before);
    for (Update update : updates) {
      ChangeFeed old = feeds.remove(update.view());
      if (update.cursor() != null) {
        var steps = new ArrayList<>(old == null || update.dropsEarlier() ? List.of() : old.steps);
        steps.addAll(update.steps());
        feeds.put(update.view(), new ChangeFeed(update.cursor(), steps));
      }
    }
    for (long excess; (excess = bytesOf(feeds) - MAX_BYTES) > 0; ) {
      String largest =
          feeds.entrySet().stream()
              .max(Comparator.comparingLong(it -> bytesOf(it.getValue().steps)))
              .orElseThrow()
              .getKey();
      long freed = Math.min(excess, MAX_BYTES / 64);
      feeds.computeIfPresent(largest, (_, feed) -> feed.freeing(freed));
    }
    return feeds;
  }

  private ChangeFeed freeing(long bytes) {
    int count = 0;
    for (long left = bytes + BYTES_BESIDE_GROUPS; left > 0 && count < steps.size(); count++) {
      left -= steps.get(count).groups().length + BYTES_BESIDE_GROUPS;
    }
    var kept = new ArrayList<StoredStep>();
    kept.add(StoredStep.gap(0, steps.get(count - 1).to(), Changes.Gap.EXPIRED));
    kept.addAll(steps.subList(count, steps.size()));
    return new ChangeFeed(cursor, kept);
  }

  private static long bytesOf(Map<String, ChangeFeed> feeds) {
    return feeds.values().stream().mapToLong(feed -> bytesOf(feed.steps)).sum();
  }

  private static long bytesOf(List<StoredStep> steps) {
    return steps.stream().mapToLong(step -> step.groups().length + BYTES_BESIDE_GROUPS).sum();
  }
}
