package io.ringstream.build;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.ringstream.controller.protocol.BuildMessages.SentBlocks;
import io.ringstream.forest.bulk.Channel;
import io.ringstream.platform.disk.FileIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * The blocks that one task sent on one channel, to all receivers. The file is never synced: damage
 * is found by the checksums, and the task is then run again.
 *
 * <pre>
 * file    blocks, as they were sent | an entry for each, sorted by receiver
 * entry   receiver i32 | length i32 | offset i64 | CRC32C of the block | CRC32C of the entry
 * </pre>
 *
 * The last entry has no block and the highest receiver, so a file that was cut short is noticed.
 */
final class ShuffleFile {
  private static final int ENTRY_BYTES = 24;
  private static final int CHECKED_BYTES = ENTRY_BYTES - Integer.BYTES;
  private static final int WRITE_BUFFER_BYTES = 32 * 1024;
  private static final IndexEntry END = new IndexEntry(Integer.MAX_VALUE, 0, 0, 0);

  private record IndexEntry(int receiver, int length, long offset, int checksum) {
    ByteBuffer encode() {
      ByteBuffer bytes = ByteBuffer.allocate(ENTRY_BYTES);
      bytes.putInt(receiver).putInt(length).putLong(offset).putInt(checksum);
      return bytes.putInt(FileIo.checksum(bytes, 0, CHECKED_BYTES)).flip();
    }
  }

  private ShuffleFile() {}

  /**
   * Reads from a finished file, which {@code sent} describes.
   *
   * @throws IOException if the file is missing or damaged
   */
  static ReadBlocks.Blocks read(Path path, SentBlocks sent, ReadBlocks request) throws IOException {
    try (var file = FileChannel.open(path)) {
      long low = 0;
      for (long high = (file.size() - sent.bytes()) / ENTRY_BYTES; low < high; ) {
        long middle = (low + high) >>> 1;
        if (entry(file, sent, middle).receiver() < request.receiver()) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      var blocks = new ArrayList<byte[]>();
      long bytes = 0;
      for (long next = low + request.skip(); ; next++) {
        IndexEntry entry = entry(file, sent, next);
        boolean hasMore =
            request.receiver() == ReadBlocks.ALL
                ? !entry.equals(END)
                : entry.receiver() == request.receiver();
        if (!hasMore || bytes >= request.maxBytes()) {
          return new ReadBlocks.Blocks(blocks, hasMore);
        }
        ByteBuffer block = ByteBuffer.allocate(entry.length());
        requireIntact(
            FileIo.read(file, entry.offset(), block)
                && FileIo.checksum(block, 0, entry.length()) == entry.checksum());
        blocks.add(block.array());
        bytes += entry.length();
      }
    }
  }

  private static IndexEntry entry(FileChannel file, SentBlocks sent, long index)
      throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(ENTRY_BYTES);
    requireIntact(
        FileIo.read(file, sent.bytes() + index * ENTRY_BYTES, bytes)
            && bytes.getInt(CHECKED_BYTES) == FileIo.checksum(bytes, 0, CHECKED_BYTES));
    bytes.flip();
    return new IndexEntry(bytes.getInt(), bytes.getInt(), bytes.getLong(), bytes.getInt());
  }

  private static void requireIntact(boolean isIntact) throws IOException {
    if (!isIntact) {
      throw new IOException("it is too short, or a checksum is wrong");
    }
  }

  /** Writes one file, sequentially. */
  static final class Writer implements AutoCloseable {
    private final Channel channel;
    private final SpillFile file;
    private final ByteBuffer buffer = ByteBuffer.allocate(WRITE_BUFFER_BYTES);
    private final List<IndexEntry> entries = new ArrayList<>();
    private long bytes;

    Writer(Channel channel, SpillFile file) {
      this.channel = channel;
      this.file = file;
    }

    long bytes() {
      return bytes;
    }

    void add(int receiver, ByteBuffer block) {
      int checksum = FileIo.checksum(block, block.position(), block.limit());
      entries.add(new IndexEntry(receiver, block.remaining(), bytes, checksum));
      bytes += block.remaining();
      write(block);
    }

    SentBlocks finish() {
      entries.sort(Comparator.comparingInt(IndexEntry::receiver));
      Hasher digest = Hashing.murmur3_128().newHasher();
      var receivers = new BitSet();
      for (IndexEntry entry : entries) {
        digest.putInt(entry.receiver()).putInt(entry.length()).putInt(entry.checksum());
        receivers.set(entry.receiver());
        write(entry.encode());
      }
      write(END.encode());
      flush();
      return new SentBlocks(channel, bytes, digest.hash().asLong(), receivers.toByteArray());
    }

    @Override
    public void close() {
      file.keep();
    }

    private void write(ByteBuffer more) {
      if (more.remaining() > buffer.remaining()) {
        flush();
      }
      if (more.remaining() > buffer.remaining()) {
        file.append(more);
      } else {
        buffer.put(more);
      }
    }

    private void flush() {
      file.append(buffer.flip());
      buffer.clear();
    }
  }
}
