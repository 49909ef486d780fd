package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.ringstream.cli.send.Fingerprint.Sample;
import io.ringstream.cli.send.Rotations.Listed;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One open file of a followed log, which can still be read after it is renamed or deleted. All
 * offsets count decompressed bytes.
 *
 * <pre>
 * | sent | taken, but not a whole record yet | unread | written since the last look |
 * </pre>
 */
final class LogFile implements AutoCloseable {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int TAIL_BYTES = 4096;
  private static final long UNKNOWN_LENGTH = Long.MAX_VALUE;

  private final Listed listed;
  private final FileChannel channel;
  private RunningHash taken = new RunningHash();
  private Place place = Place.atStart(0);

  /** The length and the last bytes at the last look. Other bytes there mean a truncation. */
  private long length;

  private byte[] tail = {};
  private boolean isOverwritten;
  private boolean isEnded;
  private boolean originalEndedMidLine;
  private long grewNanos = System.nanoTime();

  /** A compressed file is read as a stream, so what has been peeked at waits here. */
  private byte[] peeked = {};

  private @Nullable InputStream unpacked;

  LogFile(Listed listed) throws IOException {
    this.listed = listed;
    this.channel = FileChannel.open(listed.path());
    this.length = listed.isCompressed() ? UNKNOWN_LENGTH : 0;
    look();
  }

  /** Notes what has been appended. */
  void look() throws IOException {
    long size = channel.size();
    if (!listed.isCompressed() && size > length) {
      int tailBytes = (int) Math.min(size, TAIL_BYTES);
      byte[] newTail = read(size - tailBytes, tailBytes);
      if (newTail.length == tailBytes && isIntact()) {
        length = size;
        tail = newTail;
        grewNanos = System.nanoTime();
      }
    }
  }

  /** Whether the file still has what it had at the last look. Once false, it stays false. */
  boolean isIntact() throws IOException {
    isOverwritten |=
        tail.length > 0 && !Arrays.equals(tail, read(length - tail.length, tail.length));
    return !isOverwritten;
  }

  /** A checksum comes last, so a compressed file is read through before any of it is sent. */
  void verifyCompression() throws IOException {
    if (length == UNKNOWN_LENGTH) {
      try (InputStream in = content(0)) {
        length = in.transferTo(OutputStream.nullOutputStream());
      }
    }
  }

  /** The next bytes. They count only if the file is intact after they were read. */
  byte[] peek(int maxBytes) throws IOException {
    int count = isEnded ? 0 : Math.clamp(length - offset(), 0, maxBytes);
    if (count == 0 || !listed.isCompressed()) {
      return raw(offset()).readNBytes(count);
    }
    if (unpacked == null) {
      unpacked = content(offset());
    }
    peeked = Bytes.concat(peeked, unpacked.readNBytes(Math.max(0, count - peeked.length)));
    return peeked;
  }

  /** Moves past that range of what {@link #peek} gave. */
  void take(byte[] bytes, int from, int to) {
    taken.add(bytes, from, to);
    if (unpacked != null) {
      peeked = Arrays.copyOfRange(peeked, to - from, peeked.length);
    }
  }

  Fingerprint taken() {
    return taken.fingerprint();
  }

  void markSent(Fingerprint sent, long nextLine, Place.Context context) {
    place = place.movedTo(sent, nextLine, context);
    try {
      // Writers seldom sync, and a place that outlasts its lines in a power cut fits no file.
      channel.force(false);
    } catch (IOException _) {
      // Some file systems cannot sync. The lines are sent all the same.
    }
  }

  /** Moves to that place if the file begins with all that was sent, and else to its start. */
  boolean resumeAt(Place saved) throws IOException {
    Fingerprint sent = saved.sent();
    for (Sample sample : sent.samples()) {
      if (!Fingerprint.hash(read(sample.offset(), sample.length())).equals(sample.hash())) {
        return false;
      }
    }
    RunningHash hash = hash(sent.length());
    Fingerprint found = hash.fingerprint();
    if (!sent.sha256().isEmpty() && !sent.sha256().equals(found.sha256())) {
      return false;
    }
    taken = hash;
    place = saved.movedTo(found, saved.line(), saved.context()).inFile(listed.inode());
    return true;
  }

  /** Moves to the end if the file is exactly the copy that the place has recorded. */
  boolean resumeInCopy(Place saved) throws IOException {
    // A header alone may be all of any other file.
    return saved.copy().length() > saved.context().header().getBytes(UTF_8).length
        && resumeAt(saved.movedTo(saved.copy(), saved.line(), saved.context()))
        && read(offset(), 1).length == 0;
  }

  void recordCopy(LogFile copy) throws IOException {
    place = place.withCopy(copy.hash(Long.MAX_VALUE).fingerprint());
  }

  /** A stricter {@link #isIntact}, for a file that began with all of the recorded copy. */
  boolean stillBeginsWithCopy() throws IOException {
    isOverwritten |= !hash(place.copy().length()).fingerprint().equals(place.copy());
    return isIntact();
  }

  /** False too if either cannot be read. */
  boolean isPrefixOf(LogFile other) {
    try (InputStream own = content(0);
        InputStream others = other.content(0)) {
      byte[] chunk;
      do {
        chunk = own.readNBytes(CHUNK_BYTES);
      } while (chunk.length > 0 && Arrays.equals(chunk, others.readNBytes(chunk.length)));
      return chunk.length == 0;
    } catch (IOException unreadable) {
      return false;
    }
  }

  /** This is a copy of that file. If it is shorter, its own end does not show a cut line. */
  void standInFor(LogFile original) {
    originalEndedMidLine = original.length > length && original.endsMidLine();
  }

  /** Moves to the end, since this file's records are sent from that one. */
  void skipAsCopyOf(LogFile original) throws IOException {
    resumeInCopy(original.place.withCopy(hash(Long.MAX_VALUE).fingerprint()));
  }

  void markAsCopyOf(Place original) {
    place = place.inCopyOf(original.inode());
  }

  /** A later file is being sent. What is added to a copy from now on was copied from that one. */
  void endIfCopy() {
    isEnded = place.isCopy();
  }

  /** Keeps a restart from taking another file for this one, from which nothing has been sent. */
  void forgetPosition() {
    place = Place.atStart(Long.MAX_VALUE);
  }

  boolean hasForgottenPosition() {
    return place.sinceMillis() == Long.MAX_VALUE;
  }

  Path path() {
    return listed.path();
  }

  Place place() {
    return place;
  }

  long offset() {
    return taken.length();
  }

  long unreadBytes() {
    return isOverwritten || isEnded ? 0 : Math.max(0, length - offset());
  }

  boolean isEmpty() {
    return length == 0;
  }

  boolean endsMidLine() {
    return originalEndedMidLine
        || (tail.length > 0 ? tail[tail.length - 1] != '\n' : taken.endsMidLine());
  }

  long grewNanos() {
    return grewNanos;
  }

  long bytesOnDisk() throws IOException {
    return channel.size();
  }

  /** No other file can get this inode while this one is open. */
  boolean hasInodeOf(Listed other) {
    return listed.inode().equals(other.inode());
  }

  @Override
  public void close() throws IOException {
    channel.close();
    if (unpacked != null) {
      unpacked.close();
    }
  }

  private RunningHash hash(long maxBytes) throws IOException {
    var hash = new RunningHash();
    var chunk = new byte[CHUNK_BYTES];
    try (InputStream in = content(0)) {
      int count;
      do {
        count = in.readNBytes(chunk, 0, (int) Math.min(chunk.length, maxBytes - hash.length()));
        hash.add(chunk, 0, count);
      } while (count > 0);
    }
    return hash;
  }

  /** Fewer bytes come back if the content ends first. */
  private byte[] read(long from, int count) throws IOException {
    try (InputStream in = content(from)) {
      return in.readNBytes(count);
    } catch (EOFException _) {
      return new byte[0];
    }
  }

  private InputStream content(long from) throws IOException {
    if (!listed.isCompressed()) {
      return raw(from);
    }
    if (!Input.isCompressed(raw(0).readNBytes(Input.MAGIC_BYTES))) {
      throw new IOException("only gzip and zstd can be decompressed");
    }
    InputStream in = Input.decompressed(raw(0));
    try {
      in.skipNBytes(from);
      return in;
    } catch (IOException failure) {
      in.close();
      throw failure;
    }
  }

  /** Has a position of its own, and leaves the file open. */
  private InputStream raw(long from) {
    return new InputStream() {
      private long position = from;

      @Override
      public int read() throws IOException {
        byte[] one = readNBytes(1);
        return one.length == 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int at, int count) throws IOException {
        int got = channel.read(ByteBuffer.wrap(into, at, count), position);
        position += Math.max(0, got);
        return got;
      }
    };
  }
}
