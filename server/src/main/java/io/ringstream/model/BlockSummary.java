package io.ringstream.model;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What is known of a few links without reading them: their positions, the ranges of their times,
 * and the words that they have in each small column.
 *
 * @param from with {@code to}, the span of their positions, which other links may share
 * @param words a column that is missing may hold anything
 */
public record BlockSummary(
    long from,
    long to,
    long earliestMillis,
    long latestMillis,
    long firstReceivedMillis,
    long lastReceivedMillis,
    Map<Column, List<ByteBuffer>> words) {
  /** A word of {@code TAGS} is a whole set of tags, in their stored form. */
  public enum Column {
    SENSOR,
    KIND,
    SENDER,
    TAGS
  }

  /** Of links of which only the times are known. */
  public static BlockSummary ofTimes(long from, long to, long earliestMillis, long latestMillis) {
    return new BlockSummary(
        from, to, earliestMillis, latestMillis, Long.MIN_VALUE, Long.MAX_VALUE, Map.of());
  }

  /** The chunk must have links. */
  public static BlockSummary of(long from, long to, PackedChunk chunk) {
    ChunkOutline links = chunk.outline();
    // Readers give a link with no recorded arrival the time of the upgrade.
    boolean isRecorded = links.firstReceivedMillis() > Chunk.NOT_RECORDED;
    return new BlockSummary(
        from,
        to,
        chunk.earliestMillis(),
        chunk.latestMillis(),
        isRecorded ? links.firstReceivedMillis() : Long.MIN_VALUE,
        isRecorded ? links.lastReceivedMillis() : Long.MAX_VALUE,
        Map.of(
            Column.SENSOR, wordsOf(links.sensors()),
            Column.KIND, wordsOf(links.kinds()),
            Column.SENDER, wordsOf(links.senders()),
            Column.TAGS, links.tagSets().stream().map(BlockSummary::wordOf).toList()));
  }

  /** Made-up links, each with one of those words in that column, on which to try a predicate. */
  public static Chunk linksWith(Column column, List<byte[]> words) {
    int[] each = IntStream.range(0, words.size()).toArray();
    int[] first = new int[words.size()];
    long[] times = new long[words.size()];
    int[] ends = new int[words.size()];
    for (int word = 0, end = 0; word < ends.length; word++) {
      end += words.get(word).length;
      ends[word] = end;
    }
    var text = new StringDictionary(Bytes.concat(words.toArray(byte[][]::new)), ends);
    return column == Column.TAGS
        ? new Chunk(
            text,
            first,
            first,
            times,
            text,
            first,
            words.stream().map(BlockSummary::tagsIn).toList(),
            each,
            text,
            first,
            text,
            first,
            times)
        : new Chunk(
            text,
            first,
            first,
            times,
            text,
            each,
            List.of(List.of()),
            first,
            text,
            each,
            text,
            each,
            times);
  }

  private static List<ByteBuffer> wordsOf(StringDictionary words) {
    var each = new ByteBuffer[words.size()];
    for (int it = 0; it < each.length; it++) {
      each[it] = ByteBuffer.wrap(Arrays.copyOfRange(words.bytes(), words.start(it), words.end(it)));
    }
    return List.of(each);
  }

  private static ByteBuffer wordOf(List<String> tags) {
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    out.writeInt(tags.size());
    tags.forEach(out::writeUTF);
    return ByteBuffer.wrap(out.toByteArray());
  }

  private static List<String> tagsIn(byte[] word) {
    ByteArrayDataInput in = ByteStreams.newDataInput(word);
    return IntStream.range(0, in.readInt()).mapToObj(_ -> in.readUTF()).toList();
  }
}
