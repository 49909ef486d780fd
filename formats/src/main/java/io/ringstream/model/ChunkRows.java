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
    int[] zeros = new int[src.length];
    int[] sensor = selectWords(chunk.sensor(), chunk.sensors().size(), rows, zeros);
    int[] tagSet = selectWords(chunk.tagSet(), chunk.tagSets().size(), rows, zeros);
    int[] kind = selectWords(chunk.kind(), chunk.kinds().size(), rows, zeros);
    int[] sender = selectWords(chunk.sender(), chunk.senders().size(), rows, zeros);
    return new Chunk(
        chunk.names().only(renumberUsed(chunk.names().size(), src, dst)),
        src,
        dst,
        select(chunk.timeMillis(), rows, long[]::new),
        chunk.sensors().only(renumberUsed(chunk.sensors().size(), sensor)),
        sensor,
        only(chunk.tagSets(), renumberUsed(chunk.tagSets().size(), tagSet)),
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
    int[] tagSetNumbers = new int[few.tagSets().size()];
    for (int set = 0; set < tagSetNumbers.length; set++) {
      List<String> tags = few.tagSets().get(set);
      if (!tagSets.contains(tags)) {
        tagSets.add(tags);
      }
      tagSetNumbers[set] = tagSets.indexOf(tags);
    }
    int size = most.size() + few.size();
    int[] zeros = new int[size];
    return new Chunk(
        names.words(),
        insertWords(most.src(), few.src(), names.numbers(), rows),
        insertWords(most.dst(), few.dst(), names.numbers(), rows),
        insert(most.timeMillis(), few.timeMillis(), rows, size, long[]::new),
        sensors.words(),
        insertWords(most.sensor(), few.sensor(), sensors, rows, zeros),
        List.copyOf(tagSets),
        tagSets.size() == 1 ? zeros : insertWords(most.tagSet(), few.tagSet(), tagSetNumbers, rows),
        kinds.words(),
        insertWords(most.kind(), few.kind(), kinds, rows, zeros),
        senders.words(),
        insertWords(most.sender(), few.sender(), senders, rows, zeros),
        insert(most.receivedMillis(), few.receivedMillis(), rows, size, long[]::new));
  }

  private static List<List<String>> only(List<List<String>> tagSets, BitSet used) {
    return used.cardinality() == tagSets.size()
        ? tagSets
        : used.stream().mapToObj(tagSets::get).toList();
  }

  private static int[] selectWords(int[] column, int words, BitSet rows, int[] zeros) {
    return words == 1 ? zeros : select(column, rows, int[]::new);
  }

  private static int[] insertWords(
      int[] most, int[] few, StringDictionary.Union union, BitSet rows, int[] zeros) {
    return union.words().size() == 1 ? zeros : insertWords(most, few, union.numbers(), rows);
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
    var used = new BitSet(words);
    used.set(0, words);
    if (words == 1 && columns[0].length > 0) {
      return used;
    }
    int[] numbers = new int[words];
    for (int[] column : columns) {
      for (int word : column) {
        numbers[word] = 1;
      }
    }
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
