package io.ringstream.platform.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNullElse;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.FileIo;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;

/**
 * What one of Ratis's files of entries holds, as far as it is sound. Ratis's own reader cannot say
 * where that ends, nor tell a failed read from damage.
 *
 * <pre>
 * "RaftLog1" | (length varint | entry | CRC32C of both i32)* | zeros, which later entries overwrite
 * </pre>
 *
 * @param next the index after the last sound entry
 * @param term of the last sound entry, and so of all: a new term begins a new file
 * @param memberLists the entries that change the members
 */
record LogFile(
    Path path,
    long first,
    long next,
    long term,
    int soundBytes,
    Tail tail,
    List<LogEntryProto> memberLists) {
  private static final Pattern CLOSED = Pattern.compile("log_(\\d{1,18})-(\\d{1,18})");
  private static final Pattern OPEN = Pattern.compile("log_inprogress_(\\d{1,18})");
  private static final ByteBuffer HEADER = ByteBuffer.wrap("RaftLog1".getBytes(US_ASCII));
  private static final int MAX_LENGTH_BYTES = 4;
  private static final int TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;
  private static final int INDEX_TAG = LogEntryProto.INDEX_FIELD_NUMBER << 3;
  private static final int MAX_FILE_BYTES = 4 * RatisSettings.LOG_FILE_BYTES;

  /** The least that a disk writes whole or not at all. */
  private static final int SECTOR_BYTES = 512;

  /** What follows the last sound entry. */
  enum Tail {
    /** Only zeros, or nothing. */
    CLEAN,
    /** An entry that lacks its end or a whole sector, as one does whose write was interrupted. */
    INCOMPLETE,
    /** Bytes that no interrupted write leaves. */
    GARBLED
  }

  /** Where an entry's bytes begin and end, by the length before them. Its checksum follows. */
  private record Body(int from, int to) {}

  static boolean isOne(Path file) {
    return nameOf(file).matches();
  }

  static long firstOf(Path file) {
    Matcher name = nameOf(file);
    checkArgument(name.matches());
    return Long.parseLong(name.group(1));
  }

  /** The size of a folder's files that may hold entries after that index. They may come and go. */
  static long bytesAfter(Path folder, long index) {
    return Stream.of(requireNonNullElse(folder.toFile().listFiles(), new File[0]))
        .filter(file -> isOne(file.toPath()) && promisedEndOf(file.toPath()) > index + 1)
        .mapToLong(File::length)
        .sum();
  }

  static LogFile read(Path file) throws IOException {
    ByteBuffer bytes = bytesOf(file, MAX_FILE_BYTES);
    long first = firstOf(file);
    int at = HEADER.limit();
    if (bytes.limit() < at || !bytes.slice(0, at).equals(HEADER)) {
      int matched = bytes.mismatch(HEADER);
      Tail tail = isZero(bytes, matched, bytes.limit()) ? Tail.CLEAN : Tail.GARBLED;
      return new LogFile(file, first, first, 0, 0, tail, List.of());
    }
    var memberLists = new ArrayList<LogEntryProto>();
    long promised = promisedEndOf(file);
    long next = first;
    long term = 0;
    for (; next < promised; next++) {
      LogEntryProto entry = entryAt(bytes, at);
      if (entry == null || entry.getIndex() != next) {
        break;
      }
      if (entry.hasConfigurationEntry()) {
        memberLists.add(entry);
      }
      term = entry.getTerm();
      at = bodyAt(bytes, at).to() + Integer.BYTES;
    }
    // Ratis ignores what follows the last entry that a closed file's name promises.
    Tail tail = next == promised ? Tail.CLEAN : tailAt(bytes, at);
    return new LogFile(file, first, next, term, at, tail, memberLists);
  }

  boolean isOpen() {
    return promisedEndOf(path) == Long.MAX_VALUE;
  }

  boolean isEmpty() {
    return next == first;
  }

  /** Whether that file begins at the same entry, and has all the sound entries of this one. */
  boolean isBeginningOf(LogFile other) {
    return first == other.first && next <= other.next && (isEmpty() || term == other.term);
  }

  /** Whether it is closed, and lacks entries that its name promises. */
  boolean isShort() {
    return !isOpen() && next < promisedEndOf(path);
  }

  /** Whether a sector of zeros may have replaced its last entries, and left the others whole. */
  boolean mayEndAtALostSector() throws IOException {
    ByteBuffer bytes = bytesOf(path, soundBytes + 1);
    return isOpen()
        && bytes.limit() > soundBytes
        && isZero(bytes, soundBytes - soundBytes % SECTOR_BYTES, soundBytes);
  }

  /** The name that it has once it is closed after its last sound entry. */
  Path closedPath() {
    return path.resolveSibling("log_" + first + "-" + (next - 1));
  }

  byte[] soundPart() throws IOException {
    return bytesOf(path, soundBytes).array();
  }

  /** How many sound entries lie beyond the first that cannot be read. */
  int countEntriesBeyondTheTail() throws IOException {
    ByteBuffer bytes = bytesOf(path, MAX_FILE_BYTES);
    int found = 0;
    for (int at = soundBytes + 1; at < bytes.limit(); at++) {
      Body body = bodyAt(bytes, at);
      if (beginsLikeAnEntry(bytes, body.from()) && entryAt(bytes, at) != null) {
        found++;
        at = body.to() + Integer.BYTES - 1;
      }
    }
    return found;
  }

  /** For a file that should hold the entry {@link #next}. */
  CorruptFileException damage() {
    return new CorruptFileException(
        path, tail == Tail.CLEAN ? "it is cut short" : "its entry " + next + " cannot be read");
  }

  private static Tail tailAt(ByteBuffer bytes, int at) {
    if (isZero(bytes, at, bytes.limit())) {
      return Tail.CLEAN;
    }
    if (hasFlippedLength(bytes, at)) {
      return Tail.GARBLED;
    }
    int end = bodyAt(bytes, at).to() + Integer.BYTES;
    if (end > bytes.limit()) {
      return Tail.INCOMPLETE;
    }
    for (int from = at; from < end; ) {
      int to = Math.min(bytes.limit(), (from / SECTOR_BYTES + 1) * SECTOR_BYTES);
      if (isZero(bytes, from, to)) {
        return Tail.INCOMPLETE;
      }
      from = to;
    }
    return Tail.GARBLED;
  }

  /** A wrong length can reach into the zeros at the end, and the entry then looks incomplete. */
  private static boolean hasFlippedLength(ByteBuffer bytes, int at) {
    for (int spot = at; spot < Math.min(at + MAX_LENGTH_BYTES, bytes.limit()); spot++) {
      byte found = bytes.get(spot);
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        boolean isSound = entryAt(bytes.put(spot, (byte) (found ^ (1 << bit))), at) != null;
        bytes.put(spot, found);
        if (isSound) {
          return true;
        }
      }
    }
    return false;
  }

  /** An entry begins with its term and its index. Few other places are worth a checksum. */
  private static boolean beginsLikeAnEntry(ByteBuffer bytes, int from) {
    if (from >= bytes.limit() || bytes.get(from) != TERM_TAG) {
      return false;
    }
    int last = from + 1;
    while (last < bytes.limit() && bytes.get(last) < 0) {
      last++;
    }
    return last + 1 < bytes.limit() && bytes.get(last + 1) == INDEX_TAG;
  }

  private static @Nullable LogEntryProto entryAt(ByteBuffer bytes, int at) {
    Body body = bodyAt(bytes, at);
    if (body.to() == body.from()
        || body.to() + Integer.BYTES > bytes.limit()
        || bytes.getInt(body.to()) != FileIo.checksum(bytes, at, body.to())) {
      return null;
    }
    try {
      return LogEntryProto.parseFrom(bytes.slice(body.from(), body.to() - body.from()));
    } catch (InvalidProtocolBufferException _) {
      return null;
    }
  }

  private static Body bodyAt(ByteBuffer bytes, int at) {
    int length = 0;
    int from = at;
    for (boolean more = true; more && from < Math.min(at + MAX_LENGTH_BYTES, bytes.limit()); ) {
      byte part = bytes.get(from);
      length |= (part & 0x7f) << (7 * (from++ - at));
      more = part < 0;
    }
    return new Body(from, from + length);
  }

  private static boolean isZero(ByteBuffer bytes, int from, int to) {
    for (int at = from; at < to; at++) {
      if (bytes.get(at) != 0) {
        return false;
      }
    }
    return true;
  }

  private static ByteBuffer bytesOf(Path file, int limit) throws IOException {
    try (var channel = FileChannel.open(file)) {
      ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(channel.size(), limit));
      FileIo.read(channel, 0, bytes);
      return bytes.flip();
    }
  }

  private static long promisedEndOf(Path file) {
    Matcher closed = CLOSED.matcher(file.getFileName().toString());
    return closed.matches() ? Long.parseLong(closed.group(2)) + 1 : Long.MAX_VALUE;
  }

  private static Matcher nameOf(Path file) {
    String name = file.getFileName().toString();
    return (CLOSED.matcher(name).matches() ? CLOSED : OPEN).matcher(name);
  }
}
