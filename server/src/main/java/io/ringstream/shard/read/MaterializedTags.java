package io.ringstream.shard.read;

import io.ringstream.api.Link;
import io.ringstream.model.Chunk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The tags that a purge has written into stored links. Each keeps the number of the tagging that
 * added it, so a reader still sees a link as it was at any earlier job.
 *
 * <pre>
 * tags as sent | SEPARATOR | "number tag" for each added tag, by number
 * </pre>
 *
 * A purge applies all jobs up to some number at once. So a link with an added tag has been through
 * every job up to that tag's, and none of those may be applied to it again: a cut would then see
 * tags that came after it.
 */
final class MaterializedTags {
  /** No sender can forge it, because it is longer than a tag may be. */
  private static final String SEPARATOR = "#".repeat(Link.MAX_TAG_BYTES + 1);

  private final Chunk stored;

  /** For each set of tags, the number of its last tagging, or 0. */
  private final int[] lastTagging;

  private final int highest;

  MaterializedTags(Chunk stored) {
    this.stored = stored;
    this.lastTagging = new int[stored.tagSets().size()];
    int max = 0;
    for (int set = 0; set < lastTagging.length; set++) {
      List<String> tags = stored.tagSets().get(set);
      lastTagging[set] = tags.contains(SEPARATOR) ? number(tags.getLast()) : 0;
      max = Math.max(max, lastTagging[set]);
    }
    this.highest = max;
  }

  /** The stored form of those links, once that tagging has added its tag to {@code rows}. */
  static Chunk add(Chunk stored, BitSet rows, int number, String tag) {
    return stored.tagged(rows, SEPARATOR).tagged(rows, number + " " + tag);
  }

  /** The links as users see them, with what the first {@code jobs} jobs added. */
  Chunk visibleAfter(int jobs) {
    return highest == 0
        ? stored
        : stored.withTagSets(stored.tagSets().stream().map(tags -> visible(tags, jobs)).toList());
  }

  /** Clears the rows that a purge has already taken through that job. */
  void clearRowsPast(int order, BitSet rows) {
    if (order <= highest) {
      for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
        rows.set(row, lastTagging[stored.tagSet()[row]] < order);
      }
    }
  }

  private static List<String> visible(List<String> tags, int jobs) {
    int separator = tags.indexOf(SEPARATOR);
    if (separator < 0) {
      return tags;
    }
    var visible = new ArrayList<>(tags.subList(0, separator));
    for (String added : tags.subList(separator + 1, tags.size())) {
      if (number(added) <= jobs) {
        visible.add(added.substring(added.indexOf(' ') + 1));
      }
    }
    return List.copyOf(visible);
  }

  private static int number(String added) {
    return Integer.parseInt(added, 0, added.indexOf(' '), 10);
  }
}
