package io.ringstream.model;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;

/** Takes rows out of a chunk and puts rows into it, by copying stretches of its columns. */
final class ChunkRows {
  private ChunkRows() {}

  /** Only those rows, and only the words that they use. */
  static Chunk select(Chunk chunk, BitSet rows) {
    int[] src = select(chunk.src(), rows, int[]::new);
    int[] dst = select(chunk.dst(), rows, int[]::new);
    int[] sensor = select(chunk.sensor(), rows, int[]::new);
    int[] tagSet = select(chunk.tagSet(), rows, int[]::new);
    int[] kind = select(chunk.kind(), rows, int[]::new);
    int[] sender = select(chunk.sender(), rows, int[]::new);
    return new Chunk(
        chunk.names().only(renumberUsed(chunk.names().size(), src, dst)),
        src,
        dst,
        select(chunk.timeMillis(), rows, long[]::new),
        chunk.sensors().only(renumberUsed(chunk.sensors().size(), sensor)),
        sensor,
        renumberUsed(chunk.tagSets().size(), tagSet).stream()
            .mapToObj(chunk.tagSets()::get)
            .toList(),
        tagSet,
        chunk.kinds().only(renumberUsed(chunk.kinds().size(), kind)),
        kind,
        chunk.senders().only(renumberUsed(chunk.senders().size(), sender)),
        sender,
        select(chunk.receivedMillis(), rows, long[]::new));
  }

  /**
   * One chunk that has the links of {@code few} in those rows, and those of {@code most} between.
   */
  static Chunk insert(Chunk most, Chunk few, BitSet rows) {
    StringDictionary.Union names = most.names().plus(few.names());
    StringDictionary.Union sensors = most.sensors().plus(few.sensors());
    StringDictionary.Union kinds = most.kinds().plus(few.kinds());
    StringDictionary.Union senders = most.senders().plus(few.senders());
    var tagSets = new ArrayList<>(most.tagSets());
    few.tagSets().stream().filter(tags -> !most.tagSets().contains(tags)).forEach(tagSets::add);
    int[] tagSetNumbers = few.tagSets().stream().mapToInt(tagSets::indexOf).toArray();
    int size = most.size() + few.size();
    return new Chunk(
        names.words(),
        insertWords(most.src(), few.src(), names.numbers(), rows),
        insertWords(most.dst(), few.dst(), names.numbers(), rows),
        insert(most.timeMillis(), few.timeMillis(), rows, size, long[]::new),
        sensors.words(),
        insertWords(most.sensor(), few.sensor(), sensors.numbers(), rows),
        List.copyOf(tagSets),
        insertWords(most.tagSet(), few.tagSet(), tagSetNumbers, rows),
        kinds.words(),
        insertWords(most.kind(), few.kind(), kinds.numbers(), rows),
        senders.words(),
        insertWords(most.sender(), few.sender(), senders.numbers(), rows),
        insert(most.receivedMillis(), few.receivedMillis(), rows, size, long[]::new));
  }

  private static <A> A select(A column, BitSet rows, IntFunction<A> newArray) {
    A selected = newArray.apply(rows.cardinality());
    int filled = 0;
    for (int from = rows.nextSetBit(0); from >= 0; ) {
      int to = rows.nextClearBit(from);
      System.arraycopy(column, from, selected, filled, to - from);
      filled += to - from;
      from = rows.nextSetBit(to);
    }
    return selected;
  }

  private static int[] insertWords(int[] most, int[] few, int[] numbers, BitSet rows) {
    int[] renumbered = new int[few.length];
    for (int row = 0; row < few.length; row++) {
      renumbered[row] = numbers[few[row]];
    }
    return insert(most, renumbered, rows, most.length + few.length, int[]::new);
  }

  private static <A> A insert(A most, A few, BitSet rows, int size, IntFunction<A> newArray) {
    A all = newArray.apply(size);
    int filled = 0;
    int inserted = 0;
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(filled)) {
      System.arraycopy(most, filled - inserted, all, filled, row - filled);
      System.arraycopy(few, inserted++, all, row, 1);
      filled = row + 1;
    }
    System.arraycopy(most, filled - inserted, all, filled, size - filled);
    return all;
  }

  /** Returns the words that the columns use, and changes the columns to count only those. */
  private static BitSet renumberUsed(int words, int[]... columns) {
    int[] numbers = new int[words];
    for (int[] column : columns) {
      for (int word : column) {
        numbers[word] = 1;
      }
    }
    var used = new BitSet(words);
    used.set(0, words);
    int count = 0;
    for (int word = 0; word < words; word++) {
      if (numbers[word] == 0) {
        used.clear(word);
      } else {
        numbers[word] = count++;
      }
    }
    if (count < words) {
      for (int[] column : columns) {
        for (int row = 0; row < column.length; row++) {
          column[row] = numbers[column[row]];
        }
      }
    }
    return used;
  }
}
