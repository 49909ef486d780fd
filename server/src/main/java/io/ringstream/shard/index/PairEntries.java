package io.ringstream.shard.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.shard.index.PairCounts.Page;
import io.ringstream.shard.index.PairCounts.Pair;
import io.ringstream.shard.index.PairCounts.Query;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Optional;

/**
 * The entries in a file of {@link PairCounts}.
 *
 * <pre>
 * name = 3 | a busy name                       its only bucket is the name's number
 * pair = 2 | number i32 | neighbour | 0 | is outgoing u8 | links i32
 *        | first time, after the file's earliest i64 | last time, after the first i64
 * </pre>
 *
 * No name has a control character, so a name's pairs are sorted by neighbour. The names come last,
 * because only then is it known which of them were counted.
 */
final class PairEntries {
  private static final byte NAME = 3;
  private static final byte PAIR = 2;
  private static final int PREFIX_BYTES = 5;
  private static final int SUFFIX_BYTES = 22;
  private static final int HEAP_BYTES_PER_PAIR = 64;

  private final IndexRunWriter writer;
  private final NameHashSet names;
  private final ByteBuffer key = ByteBuffer.allocate(IndexRunFile.MAX_KEY_BYTES);

  /** Writes entries, which must come in order, about the members of {@code names}. */
  PairEntries(IndexRunWriter writer, NameHashSet names) {
    this.writer = writer;
    this.names = names;
  }

  void addName(int name) throws IOException {
    key.clear().put(NAME);
    putText(name);
    writer.add(key.array(), 0, key.position(), new int[] {name}, 0, 1);
  }

  void addPair(int number, int neighbor, boolean isOutgoing, int links, long first, long duration)
      throws IOException {
    key.clear().put(PAIR).putInt(number);
    putText(neighbor);
    key.put((byte) 0).put((byte) (isOutgoing ? 1 : 0));
    key.putInt(links).putLong(first).putLong(duration);
    writer.add(key.array(), 0, key.position());
  }

  static void readNames(IndexRunCursor cursor, NameHashSet into) throws IOException {
    boolean more = cursor.seek(new byte[] {NAME});
    for (; more && cursor.key()[0] == NAME; more = cursor.next()) {
      byte[] found = cursor.key();
      into.add(found, 1, found.length);
    }
  }

  /** Empty if the file lacks the name. */
  static Optional<Page> read(IndexRunCursor names, IndexRun file, Query query) throws IOException {
    byte[] text = query.name().getBytes(UTF_8);
    byte[] name = ByteBuffer.allocate(1 + text.length).put(NAME).put(text).array();
    if (!names.seek(name) || names.compareKeyTo(name, 0, name.length) != 0) {
      return Optional.empty();
    }
    int number = names.nextBucket();
    IndexRunCursor cursor = names.fromStart();
    byte[] end =
        query.through() == null ? keyAfter(number + 1, "") : keyAfter(number, query.through());
    var pairs = new ArrayList<Pair>();
    long bytes = 0;
    boolean more = cursor.seek(keyAfter(number, query.after()));
    for (; more && cursor.compareKeyTo(end, 0, end.length) < 0; more = cursor.next()) {
      Pair pair = parse(cursor.key(), file);
      if (bytes > query.maxBytes() && !pair.neighbor().equals(pairs.getLast().neighbor())) {
        return Optional.of(new Page(pairs, true));
      }
      pairs.add(pair);
      bytes += HEAP_BYTES_PER_PAIR + pair.neighbor().length();
    }
    return Optional.of(new Page(pairs, false));
  }

  /** The busy name or the neighbour that an entry spells out. */
  static String nameIn(byte[] entry) {
    return entry[0] == NAME
        ? new String(entry, 1, entry.length - 1, UTF_8)
        : new String(entry, PREFIX_BYTES, entry.length - PREFIX_BYTES - SUFFIX_BYTES, UTF_8);
  }

  private void putText(int name) {
    key.put(names.bytes(), names.start(name), names.end(name) - names.start(name));
  }

  /** A key between the pairs of that neighbour and those of the next. */
  private static byte[] keyAfter(int number, String neighbor) {
    byte[] text = neighbor.getBytes(UTF_8);
    ByteBuffer out = ByteBuffer.allocate(PREFIX_BYTES + text.length + 1);
    return out.put(PAIR).putInt(number).put(text).put((byte) 1).array();
  }

  private static Pair parse(byte[] entry, IndexRun file) {
    ByteBuffer in = ByteBuffer.wrap(entry).position(entry.length - SUFFIX_BYTES + 1);
    boolean isOutgoing = in.get() != 0;
    int links = in.getInt();
    long firstMillis = file.earliestMillis() + in.getLong();
    return new Pair(nameIn(entry), isOutgoing, links, firstMillis, firstMillis + in.getLong());
  }
}
