package io.ringstream.link;

import io.ringstream.api.Link;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Up to a few thousand links, in columns. Each row is a link; its ends, sensor and set of tags are
 * numbers in small dictionaries, so work on a string is done once however often it recurs.
 * Immutable: nobody writes to the arrays.
 */
public record Chunk(
    Dictionary names,
    int[] src,
    int[] dst,
    long[] timeMillis,
    Dictionary sensors,
    int[] sensor,
    List<List<String>> tagSets,
    int[] tagSet) {

  public static final int MAX_LINKS = 4096;

  public int size() {
    return src.length;
  }

  public Link link(int row) {
    return new Link(
        names.text(src[row]),
        names.text(dst[row]),
        Instant.ofEpochMilli(timeMillis[row]),
        sensors.text(sensor[row]),
        tagSets.get(tagSet[row]));
  }

  /** The same links, with {@code tag} added to those in {@code rows} that lack it. */
  public Chunk tagged(BitSet rows, String tag) {
    if (rows.isEmpty()) {
      return this;
    }
    // Only sets in use are kept, or each tagging would add as many as there are rows.
    var sets = new ArrayList<List<String>>();
    int[] numbers = new int[2 * tagSets.size()];
    Arrays.fill(numbers, -1);
    int[] column = new int[size()];
    for (int row = 0; row < column.length; row++) {
      int variant = 2 * tagSet[row] + (rows.get(row) ? 1 : 0);
      if (numbers[variant] < 0) {
        List<String> tags = tagSets.get(tagSet[row]);
        numbers[variant] = sets.size();
        sets.add(
            !rows.get(row) || tags.contains(tag)
                ? tags
                : Stream.concat(tags.stream(), Stream.of(tag)).toList());
      }
      column[row] = numbers[variant];
    }
    return new Chunk(names, src, dst, timeMillis, sensors, sensor, List.copyOf(sets), column);
  }
}
