package io.ringstream.cli.send;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.Optional;

/**
 * What a followed log held between two rotations. It stays open, so it can be read after it has
 * been renamed or deleted. Whatever is read is checked afterwards to be of this content, and not of
 * one that has been written over it.
 */
final class LogFile implements AutoCloseable {
  /** For a file that has no inode of its own any more. */
  static final String NO_KEY = "";

  private static final byte[] NOTHING = {};

  private long bornMillis;
  private FileChannel channel;
  private String key;
  private long headOffset;
  private byte[] head = NOTHING;
  private Fingerprint seen = Fingerprint.of(0, NOTHING, 0, NOTHING);
  private Fingerprint taken = seen;
  private long syncedBytes;
  private boolean endsMidLine;
  private boolean isDestroyed;
  private boolean isCopy;
  private boolean mayBeRefilled;
  private long changedNanos = System.nanoTime();

  /** Bytes of the file from {@code offset} on, after those that a fingerprint there would need. */
  record Slice(long headOffset, byte[] head, byte[] withTail, long offset) {
    byte[] bytes() {
      return Arrays.copyOfRange(withTail, index(offset), withTail.length);
    }

    Fingerprint at(long end) {
      return Fingerprint.of(
          headOffset,
          head,
          end,
          Arrays.copyOfRange(withTail, index(Fingerprint.tailStart(end)), index(end)));
    }

    private int index(long inFile) {
      return (int) (inFile - Fingerprint.tailStart(offset));
    }
  }

  /**
   * @param key the inode
   * @param bornMillis the file's time of modification when it was first seen. Later files of the
   *     log were modified after that.
   */
  LogFile(FileChannel channel, String key, long bornMillis) {
    this.channel = channel;
    this.key = key;
    this.bornMillis = bornMillis;
  }

  /** Goes on from where an earlier run had read to. */
  void skipTo(Fingerprint place, long bornThenMillis) {
    taken = place;
    bornMillis = bornThenMillis;
    mayBeRefilled = false;
  }

  /** Notes what has been appended. Returns false if the content has been emptied or overwritten. */
  boolean look() throws IOException {
    if (isDestroyed) {
      return true;
    }
    long size = channel.size();
    long newHeadOffset = head.length > 0 ? headOffset : endOfZeros(size);
    byte[] newHead = Fingerprint.readHead(channel, newHeadOffset, size);
    byte[] tail = Fingerprint.read(channel, Fingerprint.tailStart(size), size);
    if (!seen.matches(channel)) {
      return false;
    }
    if (size >= seen.offset() && tail.length == size - Fingerprint.tailStart(size)) {
      if (size > seen.offset()) {
        mayBeRefilled |= head.length < Fingerprint.fullLength(head);
        touch();
      }
      headOffset = newHeadOffset;
      head = newHead;
      seen = Fingerprint.of(headOffset, head, size, tail);
      endsMidLine = size > 0 && tail[tail.length - 1] != '\n';
    }
    return true;
  }

  /** The next bytes, if there are any and they are still there. */
  Optional<Slice> peek(int maxBytes) throws IOException {
    if (!hasUnreadBytes()) {
      return Optional.empty();
    }
    long from = taken.offset();
    long to = from + Math.min(maxBytes, unreadBytes());
    var slice =
        new Slice(
            headOffset, head, Fingerprint.read(channel, Fingerprint.tailStart(from), to), from);
    if (!seen.matches(channel) || slice.withTail().length < to - Fingerprint.tailStart(from)) {
      return Optional.empty();
    }
    sync(to);
    return Optional.of(slice);
  }

  void take(Slice slice, int bytes) {
    taken = slice.at(slice.offset() + bytes);
  }

  /** What a copy must match, for reading to go on in it. */
  Fingerprint place() {
    return taken.offset() == 0 ? Fingerprint.of(headOffset, head, 0, NOTHING) : taken;
  }

  /** Goes on in a copy. Returns how many bytes had been seen that the copy lacks. */
  long moveTo(LogFile copy) throws IOException {
    long seenBytes = seen.offset();
    boolean wasMidLine = endsMidLine;
    channel.close();
    channel = copy.channel;
    key = copy.key;
    syncedBytes = 0;
    seen = place();
    look();
    long lacking = Math.max(0, seenBytes - seen.offset());
    endsMidLine |= lacking > 0 && wasMidLine;
    return lacking;
  }

  /**
   * Whether it has grown from so little, such as a header, that it may have been emptied and begun
   * alike in between.
   */
  boolean mayBeRefilled() {
    return mayBeRefilled;
  }

  void markChecked() {
    mayBeRefilled = false;
  }

  /** Whether a file begins with all that has been taken of this one. */
  boolean isTakenPartIn(byte[] otherHead) {
    return taken.offset() == 0 || taken.matchesHead(otherHead);
  }

  /**
   * Without the log's own inode, its writers never had it open, so what is added to it later is not
   * theirs.
   */
  void markCopyUnless(String originalKey) {
    isCopy = !key.equals(originalKey);
  }

  /** Whether all has been taken, and no writer can add more. */
  boolean isExhausted() {
    return (isCopy || key.equals(NO_KEY)) && !hasUnreadBytes();
  }

  /** No copy has been found, so nothing more can be read. */
  void markDestroyed() {
    isDestroyed = true;
    key = NO_KEY;
  }

  /** Whether the other file has all that has been seen of this one. */
  boolean isContinuedBy(LogFile other) throws IOException {
    return !isDestroyed && seen.offset() > 0 && seen.matches(other.channel);
  }

  boolean hasFullHeadOf(LogFile other) {
    return Fingerprint.isFull(head) && Arrays.equals(head, other.head);
  }

  /** Whether the two have the same head, and one has all of the other. */
  boolean overlaps(LogFile other) throws IOException {
    return headHash().equals(other.headHash())
        && (isContinuedBy(other) || other.isContinuedBy(this));
  }

  boolean has(Fingerprint place) throws IOException {
    return place.matches(channel);
  }

  /** Whether a file is this one, or a copy of it that may be unfinished. */
  boolean isSameAs(String otherKey, byte[] otherHead) {
    return (!key.equals(NO_KEY) && key.equals(otherKey))
        || (otherHead.length <= head.length
            && Arrays.equals(head, 0, otherHead.length, otherHead, 0, otherHead.length));
  }

  /** Whether a file begins with all of this one's head. */
  boolean isStartOf(byte[] otherHead) {
    return seen.matchesHead(otherHead);
  }

  void touch() {
    changedNanos = System.nanoTime();
  }

  boolean isQuiet(long quietNanos) {
    return isDestroyed || System.nanoTime() - changedNanos >= quietNanos;
  }

  long quietNanos(long nowNanos) {
    return nowNanos - changedNanos;
  }

  /** How far the zeros at this file's start reach past the end of the one before it. */
  long holeAfter(LogFile before) {
    return head.length == 0 ? 0 : headOffset - before.seen.offset();
  }

  boolean hasUnreadBytes() {
    return !isDestroyed && unreadBytes() > 0;
  }

  long unreadBytes() {
    return seen.offset() - taken.offset();
  }

  boolean endsMidLine() {
    return endsMidLine;
  }

  /** The end of all that has been seen. */
  Fingerprint end() {
    return seen;
  }

  boolean isDestroyed() {
    return isDestroyed;
  }

  String headHash() {
    return seen.headHash();
  }

  String key() {
    return key;
  }

  long bornMillis() {
    return bornMillis;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** Writers seldom sync, and a place that outlasts its lines in a power cut fits no file. */
  private void sync(long upTo) {
    if (upTo > syncedBytes && !key.equals(NO_KEY)) {
      syncedBytes = seen.offset();
      try {
        channel.force(false);
      } catch (IOException _) {
        // Some file systems cannot sync. The lines are sent all the same.
      }
    }
  }

  private long endOfZeros(long size) throws IOException {
    long at = 0;
    int zeros = Fingerprint.HEAD_BYTES;
    while (zeros == Fingerprint.HEAD_BYTES) {
      long to = Math.min(size, at + Fingerprint.HEAD_BYTES);
      zeros = Fingerprint.leadingZeros(Fingerprint.read(channel, at, to));
      at += zeros;
    }
    return at;
  }
}
