package io.ringstream.shard.index;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.FileIo;
import io.ringstream.shard.store.PositionRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The bytes of a run's file: a B+ tree that is written once, from its leaves up.
 *
 * <pre>
 * counts | block | block | ... | footer
 *
 * counts  = length i32 | plain length i32 | zstd({@link LinkCounts}) | CRC32C
 * block   = zstd(entries) | CRC32C of the run's serial, the block's offset and those bytes
 * entry   = bytes shared with the previous key | length of the rest | length of the value
 *           | the rest of the key | value                                (lengths are varints)
 * value   = in a leaf: ascending buckets, each as a varint difference from the one before
 *           otherwise: offset i64 | length i32 of the block whose last key this is
 * footer  = serial i64 | from i64 | to i64 | purged through i32 | earliest i64 | latest i64
 *           | offset of the root i64 | layout u8 | is the late file u8 | height u16
 *           | magic i32 | version i32 | CRC32C
 * </pre>
 *
 * A long list of buckets continues in further entries with the same key. A second key (see {@link
 * io.ringstream.model.search.SearchKeys}) has no buckets. Versions before 4 have no counts.
 * Versions 1 and 2 also lack the second keys of some IPv6 addresses, so a node builds such a run
 * again. A file of any other version counts as damaged, since the index can always be built again.
 */
public final class IndexRunFile implements AutoCloseable {
  static final String SUFFIX = ".index";

  /** A block ends with the first entry that takes it past this size. */
  static final int BLOCK_BYTES = 8192;

  static final int MAX_VALUE_BYTES = 2048;
  static final int MAX_KEY_BYTES = 1024;
  static final int MAX_BLOCK_BYTES = BLOCK_BYTES + MAX_KEY_BYTES + MAX_VALUE_BYTES + 16;

  private static final int MAGIC = 0x52534958; // "RSIX"
  private static final int VERSION = 4;
  private static final List<IndexRun.Layout> LAYOUTS =
      List.of(
          IndexRun.Layout.LATE_LINKS_MIXED,
          IndexRun.Layout.NO_LATE_LINKS,
          IndexRun.Layout.LATE_LINKS_APART);
  private static final int COUNTS_HEADER_BYTES = 8;
  private static final int MAX_COUNTS_BYTES = 16 << 20;
  private static final int FOOTER_BYTES = 68;
  private static final int PURGED_THROUGH_AT = 24;
  private static final int MAX_STORED_BYTES = MAX_BLOCK_BYTES + 512;

  private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(1));
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private final Path path;
  private final FileChannel channel;
  private final ByteBuffer stored = ByteBuffer.allocate(MAX_STORED_BYTES);
  private final IndexRun run;
  private final long rootOffset;
  private final int rootBytes;
  private final int height;
  private final int version;
  private final IndexLayer layer;

  private IndexRunFile(Path path, FileChannel channel) throws IOException {
    this.path = path;
    this.channel = channel;
    long footerOffset = channel.size() - FOOTER_BYTES;
    ByteBuffer footer = ByteBuffer.allocate(FOOTER_BYTES);
    if (footerOffset < 0
        || !FileIo.readIntact(channel, footerOffset, footer)
        || footer.getInt(FOOTER_BYTES - 4) != FileIo.checksum(footer, 0, FOOTER_BYTES - 4)
        || footer.getInt(FOOTER_BYTES - 8) < 1
        || footer.getInt(FOOTER_BYTES - 8) > VERSION
        || footer.getInt(FOOTER_BYTES - 12) != MAGIC
        || Byte.toUnsignedInt(footer.get(FOOTER_BYTES - 16)) >= LAYOUTS.size()) {
      throw new CorruptFileException(path, "its footer is wrong");
    }
    version = footer.getInt(FOOTER_BYTES - 8);
    footer.flip();
    run =
        new IndexRun(
            footer.getLong(),
            new PositionRange(footer.getLong(), footer.getLong()),
            footer.getInt(),
            footer.getLong(),
            footer.getLong(),
            LAYOUTS.get(footer.get(FOOTER_BYTES - 16)));
    rootOffset = footer.getLong();
    rootBytes = (int) (footerOffset - rootOffset);
    layer = footer.get(FOOTER_BYTES - 15) == 0 ? IndexLayer.MAIN : IndexLayer.LATE;
    height = footer.getChar(FOOTER_BYTES - 14);
  }

  static IndexRunFile open(Path path) throws IOException {
    FileChannel channel = FileChannel.open(path);
    try {
      return new IndexRunFile(path, channel);
    } catch (IOException failure) {
      channel.close();
      throw failure;
    }
  }

  /** Whether the file is named as a run. */
  public static boolean isRun(Path path) {
    return path.toString().endsWith(SUFFIX);
  }

  /** Verifies every byte of a run, or throws {@link CorruptFileException}. For tools. */
  public static void check(Path path) throws IOException {
    try (IndexRunFile file = open(path)) {
      file.counts();
      var cursor = new IndexRunCursor(List.of(file));
      boolean more = cursor.seek(new byte[0]);
      while (more) {
        more = cursor.next();
      }
    }
  }

  /** Appends a block to {@code out}, which must have room for twice the largest. */
  static void putBlock(ByteBuffer out, long serial, long offset, byte[] entries, int length) {
    int start = out.position();
    int bytes =
        COMPRESSOR.get().compressByteArray(out.array(), start, out.remaining(), entries, 0, length);
    out.position(start + bytes).putInt(checksum(serial, offset, out.array(), start, bytes));
  }

  /** Appends one of this file's blocks to {@code out} without decoding it, for another file. */
  void copyBlock(long offset, int storedBytes, ByteBuffer out, long newSerial, long newOffset)
      throws IOException {
    int bytes = verifyBlock(offset, storedBytes);
    out.put(stored.array(), 0, bytes)
        .putInt(checksum(newSerial, newOffset, stored.array(), 0, bytes));
  }

  static void putFooter(
      ByteBuffer out, IndexRun run, IndexLayer layer, long rootOffset, int height) {
    int start = out.position();
    out.putLong(run.serial()).putLong(run.span().from()).putLong(run.span().to());
    out.putInt(run.purgedThrough()).putLong(run.earliestMillis()).putLong(run.latestMillis());
    out.putLong(rootOffset).put((byte) LAYOUTS.indexOf(run.layout()));
    out.put((byte) (layer == IndexLayer.LATE ? 1 : 0)).putChar((char) height);
    out.putInt(MAGIC).putInt(VERSION);
    out.putInt(FileIo.checksum(out, start, out.position()));
  }

  /** The bytes before the first block. */
  static ByteBuffer beginning(LinkCounts counts) {
    byte[] plain = counts.toBytes();
    byte[] packed = COMPRESSOR.get().compress(plain);
    ByteBuffer out = ByteBuffer.allocate(COUNTS_HEADER_BYTES + packed.length + Integer.BYTES);
    out.putInt(packed.length).putInt(plain.length).put(packed);
    return out.putInt(FileIo.checksum(out, 0, out.position())).flip();
  }

  LinkCounts counts() throws IOException {
    if (version < 4) {
      return LinkCounts.full(run);
    }
    ByteBuffer header = ByteBuffer.allocate(COUNTS_HEADER_BYTES);
    int length = FileIo.readIntact(channel, 0, header) ? header.getInt(0) : -1;
    if (length > 0 && length < Math.min(rootOffset, MAX_COUNTS_BYTES)) {
      int end = COUNTS_HEADER_BYTES + length;
      ByteBuffer in = ByteBuffer.allocate(end + Integer.BYTES);
      if (FileIo.readIntact(channel, 0, in) && in.getInt(end) == FileIo.checksum(in, 0, end)) {
        byte[] plain = new byte[header.getInt(Integer.BYTES)];
        DECOMPRESSOR
            .get()
            .decompressByteArray(plain, 0, plain.length, in.array(), COUNTS_HEADER_BYTES, length);
        return LinkCounts.fromBytes(plain);
      }
    }
    throw new CorruptFileException(path, "its counts of links are wrong");
  }

  /** Makes a file that is not yet published say that it is purged at least that far. */
  static void raisePurgedThrough(Path path, int jobs) throws IOException {
    try (IndexRunFile file = open(path);
        FileChannel channel = FileChannel.open(path, READ, WRITE)) {
      long offset = channel.size() - FOOTER_BYTES;
      ByteBuffer footer = ByteBuffer.allocate(FOOTER_BYTES);
      if (file.run.purgedThrough() < jobs && FileIo.read(channel, offset, footer)) {
        footer.putInt(PURGED_THROUGH_AT, jobs);
        footer.putInt(FOOTER_BYTES - 4, FileIo.checksum(footer, 0, FOOTER_BYTES - 4));
        FileIo.write(channel.position(offset), footer.flip());
      }
    }
  }

  boolean hasAllKeys() {
    return version >= 3;
  }

  /** Whether this is that file of that run, whichever replica wrote it and in whichever purge. */
  boolean is(IndexRun expected, IndexLayer expectedLayer) {
    return layer == expectedLayer
        && run.withSerial(expected.serial())
            .withPurgedThrough(expected.purgedThrough())
            .equals(expected);
  }

  IndexRun run() {
    return run;
  }

  /** The number of blocks from the root to a leaf, both included. */
  int height() {
    return height;
  }

  int readRoot(byte[] into) throws IOException {
    return readBlock(rootOffset, rootBytes, into);
  }

  /** Leaves the block in {@link #stored}, and returns its length without the checksum. */
  int verifyBlock(long offset, int storedBytes) throws IOException {
    int bytes = storedBytes - Integer.BYTES;
    if (bytes < 0
        || storedBytes > MAX_STORED_BYTES
        || !FileIo.readIntact(channel, offset, stored.clear().limit(storedBytes))
        || stored.getInt(bytes) != checksum(run.serial(), offset, stored.array(), 0, bytes)) {
      throw new CorruptFileException(path, "the block at " + offset + " has a wrong checksum");
    }
    return bytes;
  }

  /** Puts a block's entries into an array of {@link #MAX_BLOCK_BYTES}, and returns their length. */
  int readBlock(long offset, int storedBytes, byte[] into) throws IOException {
    int bytes = verifyBlock(offset, storedBytes);
    try {
      return DECOMPRESSOR.get().decompressByteArray(into, 0, into.length, stored.array(), 0, bytes);
    } catch (ZstdException _) {
      throw new CorruptFileException(path, "the block at " + offset + " is malformed");
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** The checksum covers the block's offset, so that a misdirected write is detected. */
  private static int checksum(long serial, long offset, byte[] bytes, int from, int length) {
    var crc = new CRC32C();
    crc.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(serial).putLong(offset).array());
    crc.update(bytes, from, length);
    return (int) crc.getValue();
  }
}
