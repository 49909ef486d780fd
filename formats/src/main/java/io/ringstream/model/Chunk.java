package io.ringstream.model;

import io.ringstream.api.Link;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Up to a few thousand links, in columns. Each row is a link; its ends, sensor, set of tags, kind
 * and sender are numbers in small dictionaries, so work on a string is done once however often it
 * recurs. Immutable: nobody writes to the arrays.
 */
public record Chunk(
    StringDictionary names,
    int[] src,
    int[] dst,
    long[] timeMillis,
    StringDictionary sensors,
    int[] sensor,
    List<List<String>> tagSets,
    int[] tagSet,
    StringDictionary kinds,
    int[] kind,
    StringDictionary senders,
    int[] sender,
    long[] receivedMillis) {

  public static final int MAX_LINKS = 4096;

  /** The value of {@code receivedMillis} for a link that was saved before that field existed. */
  public static final long NOT_RECORDED = 0;

  public int size() {
    return src.length;
  }

  public Link link(int row) {
    return new Link(
        names.text(src[row]),
        names.text(dst[row]),
        Instant.ofEpochMilli(timeMillis[row]),
        sensors.text(sensor[row]),
        tagSets.get(tagSet[row]),
        kinds.text(kind[row]),
        senders.text(sender[row]),
        receivedMillis[row] == NOT_RECORDED ? null : Instant.ofEpochMilli(receivedMillis[row]));
  }

  /** The same links, where those with no recorded arrival count as received at that time. */
  public Chunk receivedByDefaultAt(long millis) {
    long[] column = receivedMillis;
    for (int row = 0; row < column.length; row++) {
      if (column[row] == NOT_RECORDED) {
        column = column == receivedMillis ? column.clone() : column;
        column[row] = toWholeSecond(millis);
      }
    }
    return column == receivedMillis ? this : with(tagSets, tagSet, column);
  }

  /** The same links, with {@code tag} added to those in {@code rows} that lack it. */
  public Chunk tagged(BitSet rows, String tag) {
    return withTagsOf(
        rows,
        tags -> tags.contains(tag) ? tags : Stream.concat(tags.stream(), Stream.of(tag)).toList());
  }

  /** The same links, with the tags of those in {@code rows} changed. */
  public Chunk withTagsOf(BitSet rows, UnaryOperator<List<String>> change) {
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
        sets.add(rows.get(row) ? change.apply(tags) : tags);
      }
      column[row] = numbers[variant];
    }
    return with(List.copyOf(sets), column, receivedMillis);
  }

  /** The same links, with each set of tags replaced by the one at its index. */
  public Chunk withTagSets(List<List<String>> sets) {
    return with(sets, tagSet, receivedMillis);
  }

  static long toWholeSecond(long millis) {
    return millis - Math.floorMod(millis, 1000);
  }

  private Chunk with(List<List<String>> sets, int[] setOfRow, long[] received) {
    return new Chunk(
        names,
        src,
        dst,
        timeMillis,
        sensors,
        sensor,
        sets,
        setOfRow,
        kinds,
        kind,
        senders,
        sender,
        received);
  }
}
