package io.ringstream.shard.index;

import static io.ringstream.shard.index.IndexRunFile.BLOCK_BYTES;
import static io.ringstream.shard.index.IndexRunFile.MAX_BLOCK_BYTES;
import static io.ringstream.shard.index.IndexRunFile.MAX_VALUE_BYTES;

import io.ringstream.platform.disk.FileIo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link IndexRunFile} from keys in ascending order, with one block of each level in
 * memory.
 */
final class IndexRunWriter implements AutoCloseable {
  private static final int MAX_VARINT_BYTES = 5;

  private final IndexRun run;
  private final IndexLayer layer;
  private final boolean isScratch;
  private final FileChannel channel;
  private final ByteBuffer out = ByteBuffer.allocate(128 * 1024);
  private final List<Block> levels = new ArrayList<>(List.of(new Block()));
  private long flushedBytes;

  private final byte[] value = new byte[MAX_VALUE_BYTES];

  private static final class Block {
    final byte[] entries = new byte[IndexRunFile.MAX_BLOCK_BYTES];
    final byte[] lastKey = new byte[IndexRunFile.MAX_KEY_BYTES];
    int length;
    int lastKeyLength;

    void add(byte[] key, int from, int to, byte[] value, int valueLength) {
      int differsAt = Arrays.mismatch(lastKey, 0, length == 0 ? 0 : lastKeyLength, key, from, to);
      int shared = differsAt < 0 ? to - from : differsAt;
      int rest = to - from - shared;
      int at = putVarint(entries, length, shared);
      at = putVarint(entries, at, rest);
      at = putVarint(entries, at, valueLength);
      System.arraycopy(key, from + shared, entries, at, rest);
      System.arraycopy(value, 0, entries, at + rest, valueLength);
      length = at + rest + valueLength;
      System.arraycopy(key, from, lastKey, 0, to - from);
      lastKeyLength = to - from;
    }
  }

  /** A file without {@code counts} is a scratch file, which is not synced. */
  IndexRunWriter(IndexRun run, IndexLayer layer, @Nullable LinkCounts counts, FileChannel channel)
      throws IOException {
    this.run = run;
    this.layer = layer;
    this.channel = channel;
    isScratch = counts == null;
    if (counts != null) {
      FileIo.write(channel, IndexRunFile.beginning(counts));
      flushedBytes = channel.position();
    }
  }

  long writtenBytes() {
    return flushedBytes;
  }

  /** Adds the next key, which must not be empty, without buckets. */
  void add(byte[] key, int from, int to) throws IOException {
    blockWithRoom(0).add(key, from, to, value, 0);
  }

  /**
   * Adds the next key with some buckets, which are sorted first if need be. Repeats are left out.
   */
  void add(byte[] key, int from, int to, int[] buckets, int firstBucket, int endBucket)
      throws IOException {
    for (int i = firstBucket + 1; i < endBucket; i++) {
      if (buckets[i - 1] > buckets[i]) {
        Arrays.sort(buckets, firstBucket, endBucket);
      }
    }
    int length = 0;
    int last = 0;
    for (int i = firstBucket; i < endBucket; i++) {
      if (length == 0 || buckets[i] != last) {
        if (length + MAX_VARINT_BYTES > MAX_VALUE_BYTES) {
          blockWithRoom(0).add(key, from, to, value, length);
          length = 0;
          last = 0;
        }
        length = putVarint(value, length, buckets[i] - last);
        last = buckets[i];
      }
    }
    blockWithRoom(0).add(key, from, to, value, length);
  }

  /** Adds a whole leaf of another file: the one that a cursor above its leaves points to. */
  void copyLeaf(IndexFileCursor parent) throws IOException {
    endBlock(0);
    long offset = makeRoomForBlock();
    parent.copyChild(out, run.serial(), offset);
    addToParent(0, offset, parent.keyBytes(), parent.keyLength());
  }

  /** Writes the rest of the file, and syncs it. */
  void finish() throws IOException {
    for (int level = 0; level < levels.size() - 1; level++) {
      endBlock(level);
    }
    long rootOffset = write(levels.getLast());
    IndexRunFile.putFooter(out, run, layer, rootOffset, levels.size());
    flushedBytes += out.position();
    FileIo.write(channel, out.flip());
    if (!isScratch) {
      sync(channel);
    }
  }

  static void sync(FileChannel channel) {
    try {
      FileIo.sync(channel, true);
    } catch (IOException failure) {
      // The indexer tries again after any other failure, but a failed sync stops the node.
      throw new UncheckedIOException("Cannot sync a run of the index", failure);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** A full block is written only when another entry follows, so none is left empty. */
  private Block blockWithRoom(int level) throws IOException {
    if (level == levels.size()) {
      levels.add(new Block());
    } else if (levels.get(level).length >= BLOCK_BYTES) {
      endBlock(level);
    }
    return levels.get(level);
  }

  private void endBlock(int level) throws IOException {
    Block block = levels.get(level);
    // After a copied leaf, the next has no entry yet.
    if (block.length > 0) {
      long offset = write(block);
      block.length = 0;
      addToParent(level, offset, block.lastKey, block.lastKeyLength);
    }
  }

  /** The block at that offset must be the last that was written. */
  private void addToParent(int level, long offset, byte[] lastKey, int keyLength)
      throws IOException {
    int storedBytes = (int) (flushedBytes + out.position() - offset);
    ByteBuffer child =
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(offset).putInt(storedBytes);
    blockWithRoom(level + 1).add(lastKey, 0, keyLength, child.array(), child.position());
  }

  private long write(Block block) throws IOException {
    long offset = makeRoomForBlock();
    IndexRunFile.putBlock(out, run.serial(), offset, block.entries, block.length);
    return offset;
  }

  /** Returns the offset that the next block will have. */
  private long makeRoomForBlock() throws IOException {
    if (out.remaining() < 2 * MAX_BLOCK_BYTES) {
      flushedBytes += out.position();
      FileIo.write(channel, out.flip());
      out.clear();
    }
    return flushedBytes + out.position();
  }

  private static int putVarint(byte[] into, int start, int number) {
    int at = start;
    int rest = number;
    for (; rest >= 0x80; rest >>>= 7) {
      into[at++] = (byte) (rest | 0x80);
    }
    into[at] = (byte) rest;
    return at + 1;
  }
}
