package io.ringstream.model;

import io.ringstream.model.BlockSummary.Column;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Many of {@link BlockSummary} in columns, by their first positions. A word is stored once, so a
 * predicate is tried on it once. Immutable: nobody writes to the arrays.
 */
public record BlockSummaries(
    long[] from,
    long[] to,
    long[] earliestMillis,
    long[] latestMillis,
    long[] firstReceivedMillis,
    long[] lastReceivedMillis,
    Map<Column, Words> columns) {
  /** A column beyond any of these limits is left out. */
  private static final int MAX_WORDS = Chunk.MAX_LINKS;

  private static final int MAX_TEXT_BYTES = 256 * 1024;
  private static final int MAX_NUMBERS = 128 * 1024;

  /**
   * The words of one column.
   *
   * @param numbers those of the first block's words, then of the second's, and so on
   * @param ends where each block's numbers end
   */
  public record Words(List<byte[]> distinct, int[] numbers, int[] ends) {
    /** The blocks that have any of the words with those numbers. */
    public BitSet blocksWithAny(BitSet wanted) {
      var blocks = new BitSet(ends.length);
      for (int block = 0, at = 0; block < ends.length; block++) {
        for (; at < ends[block]; at++) {
          if (wanted.get(numbers[at])) {
            blocks.set(block);
          }
        }
      }
      return blocks;
    }

    private List<ByteBuffer> of(int block) {
      return Arrays.stream(numbers, block == 0 ? 0 : ends[block - 1], ends[block])
          .mapToObj(number -> ByteBuffer.wrap(distinct.get(number)))
          .toList();
    }
  }

  public static BlockSummaries of(Collection<BlockSummary> unordered) {
    List<BlockSummary> blocks =
        unordered.stream().sorted(Comparator.comparingLong(BlockSummary::from)).toList();
    var columns = new EnumMap<Column, Words>(Column.class);
    for (Column column : Column.values()) {
      wordsOf(blocks, column).ifPresent(words -> columns.put(column, words));
    }
    return new BlockSummaries(
        blocks.stream().mapToLong(BlockSummary::from).toArray(),
        blocks.stream().mapToLong(BlockSummary::to).toArray(),
        blocks.stream().mapToLong(BlockSummary::earliestMillis).toArray(),
        blocks.stream().mapToLong(BlockSummary::latestMillis).toArray(),
        blocks.stream().mapToLong(BlockSummary::firstReceivedMillis).toArray(),
        blocks.stream().mapToLong(BlockSummary::lastReceivedMillis).toArray(),
        columns);
  }

  public int size() {
    return from.length;
  }

  public BlockSummary block(int block) {
    var words = new EnumMap<Column, List<ByteBuffer>>(Column.class);
    columns.forEach((column, all) -> words.put(column, all.of(block)));
    return new BlockSummary(
        from[block],
        to[block],
        earliestMillis[block],
        latestMillis[block],
        firstReceivedMillis[block],
        lastReceivedMillis[block],
        words);
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each word wraps a whole array.
  private static Optional<Words> wordsOf(List<BlockSummary> blocks, Column column) {
    var numberOf = new HashMap<ByteBuffer, Integer>();
    var distinct = new ArrayList<byte[]>();
    IntStream.Builder numbers = IntStream.builder();
    int[] ends = new int[blocks.size()];
    long textBytes = 0;
    for (int block = 0, count = 0; block < ends.length; block++) {
      List<ByteBuffer> words = blocks.get(block).words().get(column);
      if (words == null) {
        return Optional.empty();
      }
      for (ByteBuffer word : words) {
        Integer known = numberOf.putIfAbsent(word, distinct.size());
        numbers.add(known == null ? distinct.size() : known);
        if (known == null) {
          distinct.add(word.array());
          textBytes += word.remaining();
        }
      }
      count += words.size();
      ends[block] = count;
      if (distinct.size() > MAX_WORDS || textBytes > MAX_TEXT_BYTES || count > MAX_NUMBERS) {
        return Optional.empty();
      }
    }
    return Optional.of(new Words(distinct, numbers.build().toArray(), ends));
  }
}
