package io.ringstream.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.common.primitives.Chars;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A chunk as it is sent and stored. The gateway packs it once, and the three replicas keep its
 * bytes.
 *
 * <pre>
 * links u16 | earliest i64 | latest i64 | version u8 | plain length u24
 * | the columns, compressed if that is shorter
 *
 * columns    = dictionary of names | dictionary of sensors | tag sets | src | dst | sensor | tag set | time
 *              | dictionary of kinds | dictionary of senders | kind | sender | first second i64 | received
 * dictionary = count u16 | numbers: lengths | text
 * tag sets   = count u16 | for each: count u8 (or 255, and count u16), then each tag as length u16 and text
 * numbers    = width u8 | the lowest byte of every number | the next byte of every number | ...
 * </pre>
 *
 * Version 0 ends after the times, and version 2 is a {@link SplitChunk}. Times are counted in
 * milliseconds from the earliest, and {@code received} in seconds from the first second. A column
 * whose numbers are all 0 has width 0, so a batch's sender and arrival cost nothing per link.
 * Numbers are split into planes because their high bytes barely vary, and so compress to almost
 * nothing.
 */
public record PackedChunk(byte[] bytes) {
  public static final int HEADER_BYTES = 22;
  private static final int MAX_PLAIN_BYTES = 512 * 1024;
  private static final int VERSION = 1;
  private static final int VERSION_AT = 18;
  private static final int PLAIN_LENGTH_BITS = 24;
  private static final StringDictionary ONLY_EMPTY = new StringDictionary(new byte[0], new int[1]);
  private static final int MANY_TAGS = 255;
  private static final int COLUMNS_BEFORE_KINDS = 5;
  private static final int COLUMNS_BEFORE_RECEIVED = 2;

  /**
   * A smaller chunk is soon packed again with others, and zstd takes 10 µs however little it gets.
   */
  private static final int WORTH_COMPRESSING_BYTES = 2048;

  private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(1));
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);
  private static final ThreadLocal<ByteBuffer> SCRATCH =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(MAX_PLAIN_BYTES));

  public int links() {
    return ByteBuffer.wrap(bytes).getChar(0);
  }

  public long earliestMillis() {
    return ByteBuffer.wrap(bytes).getLong(2);
  }

  public long latestMillis() {
    return ByteBuffer.wrap(bytes).getLong(10);
  }

  /** Its columns before they were compressed, and so a bound on its text. */
  public int plainBytes() {
    return ByteBuffer.wrap(bytes).getInt(VERSION_AT) & ((1 << PLAIN_LENGTH_BITS) - 1);
  }

  /** Packs a chunk of at least one link. */
  public static PackedChunk of(Chunk chunk) {
    return split(chunk).map(SplitChunk::pack).orElseGet(() -> ofColumns(chunk));
  }

  /**
   * Its late links and the others, if it has a few. One from an earlier release is packed again.
   */
  public Optional<SplitChunk> split() {
    if (isSplit()) {
      return Optional.of(SplitChunk.read(this));
    }
    return links() > 0 && latestMillis() - earliestMillis() > SplitChunk.LATE_MILLIS
        ? split(unpack())
        : Optional.empty();
  }

  private static Optional<SplitChunk> split(Chunk chunk) {
    BitSet late = SplitChunk.lateRowsOf(chunk);
    if (late.isEmpty()) {
      return Optional.empty();
    }
    var onTime = (BitSet) late.clone();
    onTime.flip(0, chunk.size());
    return Optional.of(
        new SplitChunk(
            ofColumns(ChunkRows.select(chunk, onTime)),
            ofColumns(ChunkRows.select(chunk, late)),
            late));
  }

  public boolean isSplit() {
    return bytes[VERSION_AT] == SplitChunk.VERSION;
  }

  /** A buffer that holds a header, and has room for exactly the rest. */
  static ByteBuffer withHeader(
      int bodyBytes, int links, long earliest, long latest, int version, int plainBytes) {
    return ByteBuffer.allocate(HEADER_BYTES + bodyBytes)
        .putChar((char) links)
        .putLong(earliest)
        .putLong(latest)
        .putInt(version << PLAIN_LENGTH_BITS | plainBytes);
  }

  static PackedChunk ofColumns(Chunk chunk) {
    long earliest = Long.MAX_VALUE;
    long latest = Long.MIN_VALUE;
    for (long time : chunk.timeMillis()) {
      earliest = Math.min(earliest, time);
      latest = Math.max(latest, time);
    }
    ByteBuffer plain = SCRATCH.get().clear();
    putDictionary(plain, chunk.names());
    putDictionary(plain, chunk.sensors());
    putTagSets(plain, chunk.tagSets());
    putNumbers(plain, chunk.src());
    putNumbers(plain, chunk.dst());
    putNumbers(plain, chunk.sensor());
    putNumbers(plain, chunk.tagSet());
    putTimes(plain, chunk.timeMillis(), earliest, latest);
    putDictionary(plain, chunk.kinds());
    putDictionary(plain, chunk.senders());
    putNumbers(plain, chunk.kind());
    putNumbers(plain, chunk.sender());
    putReceived(plain, chunk.receivedMillis());

    int plainLength = plain.position();
    byte[] body = plain.array();
    int bodyLength = plainLength;
    if (plainLength >= WORTH_COMPRESSING_BYTES) {
      byte[] compressed = new byte[plainLength + plainLength / 128 + 512];
      int length =
          COMPRESSOR
              .get()
              .compressByteArray(compressed, 0, compressed.length, body, 0, plainLength);
      if (length < plainLength) {
        body = compressed;
        bodyLength = length;
      }
    }
    return new PackedChunk(
        withHeader(bodyLength, chunk.size(), earliest, latest, VERSION, plainLength)
            .put(body, 0, bodyLength)
            .array());
  }

  /** Throws {@link IllegalArgumentException} if the bytes are no chunk. */
  public Chunk unpack() {
    return refusingMalformed(() -> isSplit() ? SplitChunk.read(this).unpack() : read());
  }

  /** Of a chunk that has links. It costs about a third of {@link #unpack}. */
  public ChunkOutline outline() {
    return bytes[VERSION_AT] == VERSION
        ? refusingMalformed(this::readOutline)
        : ChunkOutline.of(unpack());
  }

  private static <T> T refusingMalformed(Supplier<T> reading) {
    try {
      return reading.get();
    } catch (IndexOutOfBoundsException
        | BufferUnderflowException
        | NegativeArraySizeException
        | ZstdException malformed) {
      throw new IllegalArgumentException("no chunk", malformed);
    }
  }

  /** Only those rows, of which there must be one, and only the names and tags that they use. */
  public PackedChunk keeping(BitSet rows) {
    if (rows.cardinality() == links()) {
      return this;
    }
    return of(ChunkRows.select(unpack(), rows));
  }

  private ByteBuffer plain() {
    int plainLength = plainBytes();
    int bodyLength = bytes.length - HEADER_BYTES;
    ByteBuffer plain = ByteBuffer.wrap(bytes, HEADER_BYTES, bodyLength);
    if (bodyLength != plainLength) {
      plain = SCRATCH.get().clear().limit(plainLength);
      // Beyond what comes out, the scratch still holds some other chunk.
      plain.limit(
          DECOMPRESSOR
              .get()
              .decompressByteArray(plain.array(), 0, plainLength, bytes, HEADER_BYTES, bodyLength));
    }
    return plain;
  }

  private Chunk read() {
    int version = Byte.toUnsignedInt(bytes[VERSION_AT]);
    if (version > VERSION) {
      throw new IllegalArgumentException("a chunk of the unknown version " + version);
    }
    ByteBuffer plain = plain();
    int links = links();
    int[] zeros = new int[links];
    StringDictionary names = getDictionary(plain);
    StringDictionary sensors = getDictionary(plain);
    List<List<String>> tagSets = getTagSets(plain);
    int[] src = getColumn(plain, zeros, names.size());
    int[] dst = getColumn(plain, zeros, names.size());
    int[] sensor = getColumn(plain, zeros, sensors.size());
    int[] tagSet = getColumn(plain, zeros, tagSets.size());
    long[] times = getTimes(plain, links, earliestMillis(), 1);
    boolean isOld = version == 0;
    StringDictionary kinds = isOld ? ONLY_EMPTY : getDictionary(plain);
    StringDictionary senders = isOld ? ONLY_EMPTY : getDictionary(plain);
    int[] kind = isOld ? zeros : getColumn(plain, zeros, kinds.size());
    int[] sender = isOld ? zeros : getColumn(plain, zeros, senders.size());
    long[] received = isOld ? new long[links] : getReceived(plain, links);
    return new Chunk(
        names, src, dst, times, sensors, sensor, tagSets, tagSet, kinds, kind, senders, sender,
        received);
  }

  private ChunkOutline readOutline() {
    ByteBuffer plain = plain();
    int links = links();
    int nameBytes = 0;
    for (int length : getNumbers(plain, plain.getChar())) {
      nameBytes += length;
    }
    claim(plain, nameBytes);
    StringDictionary sensors = getDictionary(plain);
    List<List<String>> tagSets = getTagSets(plain);
    skipColumns(plain, COLUMNS_BEFORE_KINDS, links);
    StringDictionary kinds = getDictionary(plain);
    StringDictionary senders = getDictionary(plain);
    skipColumns(plain, COLUMNS_BEFORE_RECEIVED, links);
    long first = 1000 * plain.getLong(plain.position());
    long last = first;
    if (plain.get(plain.position() + Long.BYTES) > 0) {
      for (long received : getReceived(plain, links)) {
        last = Math.max(last, received);
      }
    }
    return new ChunkOutline(sensors, tagSets, kinds, senders, first, last);
  }

  private static void skipColumns(ByteBuffer in, int columns, int links) {
    for (int column = 0; column < columns; column++) {
      claim(in, in.get() * links);
    }
  }

  private static void putReceived(ByteBuffer out, long[] millis) {
    long first = millis.length == 0 ? 0 : millis[0];
    long last = first;
    for (long time : millis) {
      first = Math.min(first, time);
      last = Math.max(last, time);
    }
    long[] seconds =
        first == last ? new long[0] : Arrays.stream(millis).map(time -> time / 1000).toArray();
    out.putLong(first / 1000);
    putTimes(out, seconds, first / 1000, last / 1000);
  }

  private static long[] getReceived(ByteBuffer in, int links) {
    return getTimes(in, links, 1000 * in.getLong(), 1000);
  }

  private static void putDictionary(ByteBuffer out, StringDictionary dictionary) {
    int[] lengths = new int[dictionary.size()];
    Arrays.setAll(lengths, dictionary::length);
    out.putChar((char) lengths.length);
    putNumbers(out, lengths);
    out.put(dictionary.bytes());
  }

  private static StringDictionary getDictionary(ByteBuffer in) {
    int[] ends = getNumbers(in, in.getChar());
    int total = 0;
    for (int word = 0; word < ends.length; word++) {
      total += Objects.checkIndex(ends[word], in.remaining() - total + 1);
      ends[word] = total;
    }
    if (total > in.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] text = new byte[total];
    in.get(text);
    return new StringDictionary(text, ends);
  }

  private static void putTagSets(ByteBuffer out, List<List<String>> tagSets) {
    out.putChar((char) tagSets.size());
    for (List<String> tags : tagSets) {
      putTagCount(out, tags.size());
      for (String tag : tags) {
        byte[] utf8 = tag.getBytes(UTF_8);
        out.putChar((char) utf8.length).put(utf8);
      }
    }
  }

  private static List<List<String>> getTagSets(ByteBuffer in) {
    var tagSets = new ArrayList<List<String>>();
    for (int left = in.getChar(); left > 0; left--) {
      var tags = new String[getTagCount(in)];
      for (int i = 0; i < tags.length; i++) {
        byte[] utf8 = new byte[in.getChar()];
        in.get(utf8);
        tags[i] = new String(utf8, UTF_8);
      }
      tagSets.add(List.of(tags));
    }
    return tagSets;
  }

  /** A sender gives a link few tags, but taggings may have added any number to one in a backup. */
  private static void putTagCount(ByteBuffer out, int count) {
    out.put((byte) Math.min(count, MANY_TAGS));
    if (count >= MANY_TAGS) {
      out.putChar(Chars.checkedCast(count));
    }
  }

  private static int getTagCount(ByteBuffer in) {
    int count = Byte.toUnsignedInt(in.get());
    return count < MANY_TAGS ? count : in.getChar();
  }

  private static void putNumbers(ByteBuffer out, int[] numbers) {
    int allBits = 0;
    for (int number : numbers) {
      allBits |= number;
    }
    int width = widthOf(allBits);
    out.put((byte) width);
    for (int plane = 0; plane < width; plane++) {
      int at = claim(out, numbers.length);
      byte[] array = out.array();
      for (int i = 0; i < numbers.length; i++) {
        array[at + i] = (byte) (numbers[i] >>> (Byte.SIZE * plane));
      }
    }
  }

  /** Most columns have only one word, and all of those share {@code zeros}. */
  private static int[] getColumn(ByteBuffer in, int[] zeros, int words) {
    if (words > 0 && in.get(in.position()) == 0) {
      in.get();
      return zeros;
    }
    int[] column = getNumbers(in, zeros.length);
    int signs = 0;
    for (int word : column) {
      signs |= word | (words - 1 - word);
    }
    if (signs < 0) {
      throw new IndexOutOfBoundsException("a word beyond its dictionary");
    }
    return column;
  }

  private static int[] getNumbers(ByteBuffer in, int count) {
    int[] numbers = new int[count];
    int width = in.get();
    for (int plane = 0; plane < width; plane++) {
      int at = claim(in, count);
      byte[] array = in.array();
      for (int i = 0; i < count; i++) {
        numbers[i] |= (array[at + i] & 0xff) << (Byte.SIZE * plane);
      }
    }
    return numbers;
  }

  private static void putTimes(ByteBuffer out, long[] times, long earliest, long latest) {
    int width = widthOf(latest - earliest);
    out.put((byte) width);
    for (int plane = 0; plane < width; plane++) {
      int at = claim(out, times.length);
      byte[] array = out.array();
      for (int i = 0; i < times.length; i++) {
        array[at + i] = (byte) ((times[i] - earliest) >>> (Byte.SIZE * plane));
      }
    }
  }

  private static long[] getTimes(ByteBuffer in, int count, long earliest, int unitMillis) {
    long[] times = new long[count];
    Arrays.fill(times, earliest);
    int width = in.get();
    for (int plane = 0; plane < width; plane++) {
      int at = claim(in, count);
      byte[] array = in.array();
      for (int i = 0; i < count; i++) {
        times[i] += ((array[at + i] & 0xffL) * unitMillis) << (Byte.SIZE * plane);
      }
    }
    return times;
  }

  private static int widthOf(long number) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(number), Byte.SIZE);
  }

  /** Steps over {@code length} bytes, and returns where they start. */
  private static int claim(ByteBuffer buffer, int length) {
    int at = buffer.position();
    buffer.position(at + length);
    return at;
  }
}
