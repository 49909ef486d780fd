package io.ringstream.shard.index;

import static io.ringstream.shard.index.IndexRunFile.BLOCK_BYTES;
import static io.ringstream.shard.index.IndexRunFile.MAX_BLOCK_BYTES;
import static io.ringstream.shard.index.IndexRunFile.MAX_KEY_BYTES;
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

  private final byte[] key = new byte[MAX_KEY_BYTES];
  private final byte[] buckets = new byte[MAX_VALUE_BYTES];
  private int keyLength;
  private int bucketBytes;
  private int lastBucket;

  private static final class Block {
    final byte[] entries = new byte[MAX_BLOCK_BYTES];
    final byte[] lastKey = new byte[MAX_KEY_BYTES];
    int length;
    int lastKeyLength;

    void add(byte[] key, int keyLength, byte[] value, int valueLength) {
      int shared = Arrays.mismatch(lastKey, 0, length == 0 ? 0 : lastKeyLength, key, 0, keyLength);
      shared = shared < 0 ? keyLength : shared;
      int rest = keyLength - shared;
      length = putVarint(entries, length, shared);
      length = putVarint(entries, length, rest);
      length = putVarint(entries, length, valueLength);
      System.arraycopy(key, shared, entries, length, rest);
      System.arraycopy(value, 0, entries, length + rest, valueLength);
      length += rest + valueLength;
      System.arraycopy(key, shared, lastKey, shared, rest);
      lastKeyLength = keyLength;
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

  /** Starts the entry of the next key, which must not be empty. */
  void addKey(byte[] bytes, int from, int to) throws IOException {
    endEntry();
    keyLength = to - from;
    System.arraycopy(bytes, from, key, 0, keyLength);
  }

  /** Gives the last key its buckets, which are sorted first if need be. A repeat is ignored. */
  void addBuckets(int[] all, int from, int to) throws IOException {
    for (int i = from + 1; i < to; i++) {
      if (all[i - 1] > all[i]) {
        Arrays.sort(all, from, to);
      }
    }
    for (int i = from; i < to; i++) {
      addBucket(all[i]);
    }
  }

  private void addBucket(int bucket) throws IOException {
    if (bucketBytes > 0 && bucket == lastBucket) {
      return;
    }
    if (bucketBytes + MAX_VARINT_BYTES > MAX_VALUE_BYTES) {
      endEntry();
    }
    bucketBytes = putVarint(buckets, bucketBytes, bucketBytes == 0 ? bucket : bucket - lastBucket);
    lastBucket = bucket;
  }

  /** Writes the rest of the file, and syncs it. */
  void finish() throws IOException {
    endEntry();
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

  private void endEntry() throws IOException {
    if (keyLength > 0) {
      add(0, key, keyLength, buckets, bucketBytes);
    }
    bucketBytes = 0;
  }

  /** A full block is written only when another entry follows, so none is left empty. */
  private void add(int level, byte[] entryKey, int length, byte[] value, int valueLength)
      throws IOException {
    if (level == levels.size()) {
      levels.add(new Block());
    } else if (levels.get(level).length >= BLOCK_BYTES) {
      endBlock(level);
    }
    levels.get(level).add(entryKey, length, value, valueLength);
  }

  private void endBlock(int level) throws IOException {
    Block block = levels.get(level);
    long offset = write(block);
    int storedBytes = (int) (flushedBytes + out.position() - offset);
    byte[] child = ByteBuffer.allocate(12).putLong(offset).putInt(storedBytes).array();
    block.length = 0;
    add(level + 1, block.lastKey, block.lastKeyLength, child, child.length);
  }

  private long write(Block block) throws IOException {
    if (out.remaining() < 2 * MAX_BLOCK_BYTES) {
      flushedBytes += out.position();
      FileIo.write(channel, out.flip());
      out.clear();
    }
    long offset = flushedBytes + out.position();
    IndexRunFile.putBlock(out, run.serial(), offset, block.entries, block.length);
    return offset;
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
