package io.ringstream.shard.read;

import io.ringstream.api.Link;
import io.ringstream.model.Chunk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Predicate;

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
 *
 * <p>Only its place after the separator makes an entry an added tag: a sender may use the same
 * text.
 */
public final class MaterializedTags {
  /** No sender can forge it, because it is longer than a tag may be. */
  private static final String SEPARATOR = "#".repeat(Link.MAX_TAG_BYTES + 1);

  private final Chunk stored;

  /** For each set of tags, the number of its last tagging, or 0. */
  private final int[] lastTagging;

  private final int highest;
  private final boolean isRewritten;

  public MaterializedTags(Chunk stored) {
    this.stored = stored;
    this.lastTagging = new int[stored.tagSets().size()];
    int max = 0;
    boolean hasSeparator = false;
    for (int set = 0; set < lastTagging.length; set++) {
      List<String> tags = stored.tagSets().get(set);
      int separator = tags.indexOf(SEPARATOR);
      hasSeparator |= separator >= 0;

      lastTagging[set] = separator < 0 || separator == tags.size() - 1 ? 0 : number(tags.getLast());
      max = Math.max(max, lastTagging[set]);
    }
    this.highest = max;
    this.isRewritten = hasSeparator;
  }

  /** The stored form of those links, once that tagging has added its tag to {@code rows}. */
  public static Chunk add(Chunk stored, BitSet rows, int number, String tag) {
    // All sets share one string: a purge may add hundreds of tags to thousands of sets at once.
    String entry = entry(number, tag);
    return stored.withTagsOf(rows, tags -> with(tags, number, entry));
  }

  /** The stored form of those links, without what those jobs have added to {@code rows}. */
  public static Chunk remove(Chunk stored, BitSet rows, int firstJob, int lastJob) {
    return stored.withTagsOf(
        rows,
        tags -> {
          List<String> sent = sent(tags);
          var kept = new ArrayList<>(tags);
          kept.subList(Math.min(sent.size() + 1, tags.size()), tags.size())
              .removeIf(added -> number(added) >= firstJob && number(added) <= lastJob);
          return kept.size() > sent.size() + 1 ? List.copyOf(kept) : sent;
        });
  }

  /** Those of the stored tags that the link was sent with. */
  public static List<String> sent(List<String> tags) {
    int separator = tags.indexOf(SEPARATOR);
    return separator < 0 ? tags : tags.subList(0, separator);
  }

  /** The links as users see them, with what the first {@code jobs} jobs added. */
  public Chunk visibleAfter(int jobs) {
    return !isRewritten
        ? stored
        : stored.withTagSets(stored.tagSets().stream().map(tags -> visible(tags, jobs)).toList());
  }

  /** Clears the rows that a purge has already taken through that job. */
  public void clearRowsPast(int order, BitSet rows) {
    if (order <= highest) {
      for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
        rows.set(row, lastTagging[stored.tagSet()[row]] < order);
      }
    }
  }

  public static BitSet rowsWhere(Chunk chunk, Predicate<List<String>> tags) {
    var sets = new BitSet();
    for (int set = 0; set < chunk.tagSets().size(); set++) {
      sets.set(set, tags.test(chunk.tagSets().get(set)));
    }
    var rows = new BitSet();
    for (int row = 0; row < chunk.size() && !sets.isEmpty(); row++) {
      rows.set(row, sets.get(chunk.tagSet()[row]));
    }
    return rows;
  }

  /** What the taggings numbered above {@code after}, up to {@code through}, have added. */
  List<ReadFilter.Addition> addedBetween(int after, int through) {
    if (highest <= after) {
      return List.of();
    }
    return stored.tagSets().stream()
        .flatMap(tags -> entries(tags).stream())
        .distinct()
        .filter(entry -> number(entry) > after && number(entry) <= through)
        .map(
            entry ->
                new ReadFilter.Addition(
                    number(entry),
                    tag(entry),
                    rowsWhere(stored, tags -> entries(tags).contains(entry))))
        .toList();
  }

  private static List<String> entries(List<String> tags) {
    return tags.subList(Math.min(sent(tags).size() + 1, tags.size()), tags.size());
  }

  private static String tag(String entry) {
    return entry.substring(entry.indexOf(' ') + 1);
  }

  private static List<String> with(List<String> tags, int number, String entry) {
    var all = new ArrayList<>(tags);
    if (!all.contains(SEPARATOR)) {
      all.add(SEPARATOR);
    }
    int at = all.size();
    while (!all.get(at - 1).equals(SEPARATOR) && number(all.get(at - 1)) > number) {
      at--;
    }
    all.add(at, entry);
    return List.copyOf(all);
  }

  /** The stored form of a tag that the tagging with that number has added. */
  public static String entry(int number, String tag) {
    return number + " " + tag;
  }

  /** The tags that users see of those stored ones, after that many jobs. */
  public static List<String> visible(List<String> tags, int jobs) {
    int separator = tags.indexOf(SEPARATOR);
    if (separator < 0) {
      return tags;
    }

    var visible = new LinkedHashSet<>(tags.subList(0, separator));
    for (String added : tags.subList(separator + 1, tags.size())) {
      if (number(added) <= jobs) {
        visible.add(tag(added));
      }
    }
    return List.copyOf(visible);
  }

  private static int number(String added) {
    return Integer.parseInt(added, 0, added.indexOf(' '), 10);
  }
}
