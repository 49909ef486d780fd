package io.ringstream.shard.index;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A position among the entries of a {@link IndexRunFile}. It only moves forward, and keeps the
 * blocks from the root to its leaf, so a series of ascending seeks reads each block at most once.
 */
final class IndexFileCursor {
  private final IndexRunFile file;

  /** The root is first. */
  private final Block[] path;

  private final Block leaf;
  private boolean started;
  private boolean ended;
  private int bucket;

  private static final class Block {
    final byte[] entries = new byte[IndexRunFile.MAX_BLOCK_BYTES];
    final byte[] key = new byte[IndexRunFile.MAX_KEY_BYTES + Long.BYTES];
    int length;
    int keyLength;

    /** How many bytes of the key are those of the entry before. */
    int shared;

    /** The next unread byte of the current entry's value. */
    int at;

    int valueEnd;

    boolean first(int entryBytes) {
      length = entryBytes;
      valueEnd = 0;
      // A block's first key is stored whole, whatever it shares with the last of the block before.
      byte[] before = Arrays.copyOf(key, keyLength);
      boolean hasEntry = next();
      int differsAt = Arrays.mismatch(before, 0, before.length, key, 0, keyLength);
      shared = differsAt < 0 ? keyLength : differsAt;
      return hasEntry;
    }

    boolean next() {
      if (valueEnd == length) {
        return false;
      }
      at = valueEnd;
      shared = varint();
      int rest = varint();
      int valueLength = varint();
      System.arraycopy(entries, at, key, shared, rest);
      keyLength = shared + rest;
      at += rest;
      valueEnd = at + valueLength;
      return true;
    }

    /** Moves from a smaller entry to the first that is not smaller. False if there is none. */
    boolean skipTo(byte[] other, int from, int to) {
      do {
        // An entry that shares the byte by which this one is smaller is smaller too.
        int differsAt = Arrays.mismatch(key, 0, keyLength, other, from, to);
        do {
          if (!next()) {
            return false;
          }
        } while (shared > differsAt);
      } while (compareTo(other, from, to) < 0);
      return true;
    }

    int compareTo(byte[] other, int from, int to) {
      return Arrays.compareUnsigned(key, 0, keyLength, other, from, to);
    }

    ByteBuffer value() {
      return ByteBuffer.wrap(entries, at, valueEnd - at);
    }

    int varint() {
      int first = entries[at++];
      return first >= 0 ? first : restOfVarint(first & 0x7f);
    }

    private int restOfVarint(int lowBits) {
      int number = lowBits;
      for (int shift = 7; ; shift += 7) {
        byte next = entries[at++];
        number |= (next & 0x7f) << shift;
        if (next >= 0) {
          return number;
        }
      }
    }
  }

  IndexFileCursor(IndexRunFile file) {
    this(file, file.height());
  }

  private IndexFileCursor(IndexRunFile file, int levels) {
    this.file = file;
    path = new Block[levels];
    Arrays.setAll(path, _ -> new Block());
    leaf = path[path.length - 1];
  }

  /** A cursor over the entries that point to leaves, or over the only leaf. */
  static IndexFileCursor aboveLeaves(IndexRunFile file) {
    return new IndexFileCursor(file, Math.max(1, file.height() - 1));
  }

  /** Verifies the checksum of the block that the current entry points to. */
  void verifyChild() throws IOException {
    ByteBuffer child = leaf.value();
    file.verifyBlock(child.getLong(), child.getInt());
  }

  /** A cursor at the first entry of the leaf that the current entry points to. It ends with it. */
  IndexFileCursor child() throws IOException {
    var child = new IndexFileCursor(file, 1);
    ByteBuffer place = leaf.value();
    child.started = true;
    child.ended =
        !child.leaf.first(file.readBlock(place.getLong(), place.getInt(), child.leaf.entries));
    return child;
  }

  /** Appends the block that the current entry points to. See {@link IndexRunFile#copyBlock}. */
  void copyChild(ByteBuffer out, long newSerial, long newOffset) throws IOException {
    ByteBuffer child = leaf.value();
    file.copyBlock(child.getLong(), child.getInt(), out, newSerial, newOffset);
  }

  boolean hasEnded() {
    return ended;
  }

  /** Moves on to the first entry whose key is not below {@code key}. False if there is none. */
  boolean seek(byte[] key, int from, int to) throws IOException {
    boolean moved = !started;
    if (!started) {
      started = true;
      ended = !path[0].first(file.readRoot(path[0].entries));
    }
    for (int level = 0; level < path.length && !ended; level++) {
      if (moved && level > 0) {
        descendTo(level);
      }
      // An inner entry has the last key of its child, so only the root can run out.
      if (path[level].compareTo(key, from, to) < 0) {
        ended = !path[level].skipTo(key, from, to);
        moved = true;
      }
    }
    bucket = moved ? 0 : bucket;
    return !ended;
  }

  /** Moves to the next entry, which may have the same key. False if there is none. */
  boolean next() throws IOException {
    bucket = 0;
    return leaf.next() || nextLeaf();
  }

  private boolean nextLeaf() throws IOException {
    int level = path.length - 2;
    while (level >= 0 && !path[level].next()) {
      level--;
    }
    ended = level < 0;
    while (!ended && ++level < path.length) {
      descendTo(level);
    }
    return !ended;
  }

  /** A copy of the current entry's key. */
  byte[] key() {
    return Arrays.copyOf(leaf.key, leaf.keyLength);
  }

  /** The current entry's next bucket, or {@link IndexRunCursor#NO_BUCKET}. */
  int nextBucket() {
    if (leaf.at == leaf.valueEnd) {
      return IndexRunCursor.NO_BUCKET;
    }
    bucket += leaf.varint();
    return bucket;
  }

  int compareKeyTo(byte[] key, int from, int to) {
    return leaf.compareTo(key, from, to);
  }

  int compareKeyTo(IndexFileCursor other) {
    return leaf.compareTo(other.leaf.key, 0, other.leaf.keyLength);
  }

  /** After {@link #next}, how many bytes the key shares with that of the entry before. */
  int sharedBytes() {
    return leaf.shared;
  }

  /** The array that holds the current key until the cursor moves, and eight more bytes. */
  byte[] keyBytes() {
    return leaf.key;
  }

  int keyLength() {
    return leaf.keyLength;
  }

  private void descendTo(int level) throws IOException {
    ByteBuffer child = path[level - 1].value();
    path[level].first(file.readBlock(child.getLong(), child.getInt(), path[level].entries));
  }
}
