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
    var sets = new ArrayList<>(tagSets);
    int[] replacement = new int[tagSets.size()];
    Arrays.fill(replacement, -1);
    int[] column = tagSet.clone();
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      int old = column[row];
      if (replacement[old] < 0) {
        List<String> tags = tagSets.get(old);
        replacement[old] = sets.size();
        sets.add(tags.contains(tag) ? tags : Stream.concat(tags.stream(), Stream.of(tag)).toList());
      }
      column[row] = replacement[old];
    }
    return new Chunk(names, src, dst, timeMillis, sensors, sensor, List.copyOf(sets), column);
  }
}
