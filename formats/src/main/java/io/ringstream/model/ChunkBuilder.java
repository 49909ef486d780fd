package io.ringstream.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.api.Link;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Builds chunks from links. It does not validate them: the parser does. An instance is expensive to
 * create and should be reused. It is not thread-safe.
 */
public final class ChunkBuilder {
  /** With this much text a chunk is full, so that a packed one always fits a log entry. */
  static final int MAX_TEXT_BYTES = 256 * 1024;

  private final StringDictionaryBuilder names = new StringDictionaryBuilder(2 * Chunk.MAX_LINKS);
  private final StringDictionaryBuilder sensors = new StringDictionaryBuilder(Chunk.MAX_LINKS);
  private final StringDictionaryBuilder kinds = new StringDictionaryBuilder(Chunk.MAX_LINKS);
  private final StringDictionaryBuilder senders = new StringDictionaryBuilder(Chunk.MAX_LINKS);
  private final Map<List<String>, Integer> tagSets = new LinkedHashMap<>();
  private final int[] src = new int[Chunk.MAX_LINKS];
  private final int[] dst = new int[Chunk.MAX_LINKS];
  private final long[] timeMillis = new long[Chunk.MAX_LINKS];
  private final int[] sensor = new int[Chunk.MAX_LINKS];
  private final int[] tagSet = new int[Chunk.MAX_LINKS];
  private final int[] kind = new int[Chunk.MAX_LINKS];
  private final int[] sender = new int[Chunk.MAX_LINKS];
  private final long[] receivedMillis = new long[Chunk.MAX_LINKS];
  private List<String> lastTags = List.of();
  private int tagBytes;
  private int size;

  /** The number of an entity's name in this chunk. Call it only for the link about to be added. */
  public int name(byte[] utf8, int offset, int length) {
    return names.number(utf8, offset, length);
  }

  /** The number of a sensor in this chunk. Call it only for the link about to be added. */
  public int sensor(byte[] utf8, int offset, int length) {
    return usuallyRepeated(sensors, sensor, utf8, offset, length);
  }

  /** The number of a kind in this chunk. Call it only for the link about to be added. */
  public int kind(byte[] utf8, int offset, int length) {
    return usuallyRepeated(kinds, kind, utf8, offset, length);
  }

  /** The number of a sender in this chunk. Call it only for the link about to be added. */
  public int sender(byte[] utf8, int offset, int length) {
    return usuallyRepeated(senders, sender, utf8, offset, length);
  }

  /** The number of an immutable list of tags in this chunk, for the link about to be added. */
  public int tagSet(List<String> tags) {
    if (size > 0 && tags == lastTags) {
      return tagSet[size - 1];
    }
    lastTags = tags;
    Integer known = tagSets.get(tags);
    if (known != null) {
      return known;
    }
    for (String tag : tags) {
      tagBytes += tag.getBytes(UTF_8).length + Short.BYTES;
    }
    tagSets.put(tags, tagSets.size());
    return tagSets.size() - 1;
  }

  /**
   * Adds a link, given numbers from this chunk. The chunk must not be full.
   *
   * @param received is rounded down to a whole second
   */
  public void add(
      int srcName,
      int dstName,
      long time,
      int sensorNumber,
      int tagSetNumber,
      int kindNumber,
      int senderNumber,
      long received) {
    src[size] = srcName;
    dst[size] = dstName;
    timeMillis[size] = time;
    sensor[size] = sensorNumber;
    kind[size] = kindNumber;
    sender[size] = senderNumber;
    receivedMillis[size] = Chunk.toWholeSecond(received);
    tagSet[size++] = tagSetNumber;
  }

  /** Adds a link that differs from the last only in its names and its time. */
  public void addLikeLast(int srcName, int dstName, long time) {
    int last = size - 1;
    add(
        srcName,
        dstName,
        time,
        sensor[last],
        tagSet[last],
        kind[last],
        sender[last],
        receivedMillis[last]);
  }

  public void add(Link link) {
    add(
        number(names, link.src()),
        number(names, link.dst()),
        link.time().toEpochMilli(),
        number(sensors, link.sensor()),
        tagSet(link.tags()),
        number(kinds, link.kind()),
        number(senders, link.sender()),
        link.received() == null ? Chunk.NOT_RECORDED : link.received().toEpochMilli());
  }

  /** Copies one row of another chunk. */
  public void add(Chunk from, int row) {
    add(
        number(names, from.names(), from.src()[row]),
        number(names, from.names(), from.dst()[row]),
        from.timeMillis()[row],
        usuallyRepeated(sensors, sensor, from.sensors(), from.sensor()[row]),
        tagSet(from.tagSets().get(from.tagSet()[row])),
        usuallyRepeated(kinds, kind, from.kinds(), from.kind()[row]),
        usuallyRepeated(senders, sender, from.senders(), from.sender()[row]),
        from.receivedMillis()[row]);
  }

  public int size() {
    return size;
  }

  public boolean isFull() {
    return !hasRoomFor(1, 1);
  }

  public boolean hasRoomFor(int links, int textBytes) {
    int labelBytes = sensors.usedBytes() + tagBytes + kinds.usedBytes() + senders.usedBytes();
    return size + links <= Chunk.MAX_LINKS
        && names.usedBytes() + labelBytes + textBytes <= MAX_TEXT_BYTES;
  }

  /** Hands over the links so far, and starts a new chunk, in which the old numbers mean nothing. */
  public Chunk take() {
    var chunk =
        new Chunk(
            names.take(),
            Arrays.copyOf(src, size),
            Arrays.copyOf(dst, size),
            Arrays.copyOf(timeMillis, size),
            sensors.take(),
            Arrays.copyOf(sensor, size),
            List.copyOf(tagSets.keySet()),
            Arrays.copyOf(tagSet, size),
            kinds.take(),
            Arrays.copyOf(kind, size),
            senders.take(),
            Arrays.copyOf(sender, size),
            Arrays.copyOf(receivedMillis, size));
    tagSets.clear();
    tagBytes = 0;
    size = 0;
    return chunk;
  }

  /** Most links have the same word in such a column as the one before, so that is tried first. */
  private int usuallyRepeated(
      StringDictionaryBuilder words, int[] column, byte[] utf8, int offset, int length) {
    return size > 0 && words.is(column[size - 1], utf8, offset, length)
        ? column[size - 1]
        : words.number(utf8, offset, length);
  }

  private int usuallyRepeated(
      StringDictionaryBuilder words, int[] column, StringDictionary from, int word) {
    return usuallyRepeated(words, column, from.bytes(), from.start(word), from.length(word));
  }

  private static int number(StringDictionaryBuilder into, String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    return into.number(utf8, 0, utf8.length);
  }

  private static int number(StringDictionaryBuilder into, StringDictionary from, int word) {
    return into.number(from.bytes(), from.start(word), from.length(word));
  }
}
