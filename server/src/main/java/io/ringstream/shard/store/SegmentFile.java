package io.ringstream.shard.store;

import io.ringstream.api.Link;
import io.ringstream.model.Chunk;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.FileIo;
import io.ringstream.platform.disk.NewerFormatException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a segment's main file, or of its side file (see {@link ChunkParts}). The open
 * segment is only frames; closing it adds the rest.
 *
 * <pre>
 * frame | frame | ... | index | footer | trailer
 *
 * frame   = length of the frame i32 | from i64 | to i64 | length of survivors i32
 *           | survivors | packed chunk | CRC32C
 * index   = first position of each block i64 ... | offset of each block i64 ... | CRC32C
 * footer  = from i64 | to i64 | links i64 | earliest i64 | latest i64 | chunks i32 | flags u8
 *           | blocks i32 | length of all frames i64 | CRC32C
 * trailer = magic i32 | version i32 | CRC32C
 * </pre>
 *
 * Each checksum covers its own part, and together they cover every byte. The trailer has its own so
 * that any release can tell a newer format from damage. Version 2 differs from 1 only in that its
 * chunks may be of a version that the first release cannot read. Version 3 may have a side file.
 *
 * <p>The flags are 1 for a repacked segment and 2 for a main file that has a side file. Both files
 * cover the whole span. A main file's footer describes only its own chunks, and a side file's the
 * whole segment.
 *
 * <p>The static methods that are public serve tools, which look at the files of a stopped node.
 */
public final class SegmentFile implements AutoCloseable {
  private static final int MAGIC = 0x52535347; // "RSSG"
  private static final int VERSION = 3;
  private static final int REPACKED = 1;
  private static final int HAS_SIDE = 2;
  private static final int CHECKSUM_BYTES = Integer.BYTES;
  private static final int FRAME_OVERHEAD_BYTES = 24 + CHECKSUM_BYTES;
  private static final int MAX_FRAME_BYTES = 1024 * 1024;
  private static final int FOOTER_BYTES = 57 + CHECKSUM_BYTES;
  private static final int FLAGS_AT = 44;
  private static final int TRAILER_BYTES = 8 + CHECKSUM_BYTES;

  record Footer(
      SegmentSummary contents, int blocks, long frameBytes, boolean hasSide, int version) {
    static Footer of(SegmentSummary contents, BlockIndex index, boolean hasSide) {
      return new Footer(contents, index.blocks(), index.frameBytes(), hasSide, VERSION);
    }

    boolean keepsLateLinksApart() {
      return version >= 3;
    }

    long fileBytes() {
      return frameBytes + indexBytes(blocks) + FOOTER_BYTES + TRAILER_BYTES;
    }
  }

  private final Path path;
  private final FileChannel channel;

  private SegmentFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  /** Whether the file is named as a closed segment, the kind that {@link #check} is for. */
  public static boolean isClosedSegment(Path path) {
    return SegmentName.of(path).isPresent();
  }

  /** Whether the file is named as a side file, which {@link #check} verifies with its main file. */
  public static boolean isSideFile(Path path) {
    return path.toString().endsWith(SegmentName.SIDE_SUFFIX);
  }

  /** Verifies every byte of a closed segment, in both its files, and describes it. */
  public static SegmentInfo check(Path path) throws CorruptFileException {
    try (SegmentFile file = open(path)) {
      Footer footer = file.readFooter();
      try (SegmentFile side = footer.hasSide() ? open(file.sidePath()) : null) {
        return file.check(footer, side);
      }
    }
  }

  private SegmentInfo check(Footer footer, @Nullable SegmentFile side) throws CorruptFileException {
    long from = footer.contents().from();
    var segment = new ClosedSegment(0, footer, side == null ? null : side.readFooter());
    var reader =
        new SegmentReader(
            reader(readIndex(footer), from),
            side == null ? null : side.reader(side.readIndex(side.readFooter()), from));
    SegmentSummary inMain = SegmentSummary.startingAt(from, footer.contents().repacked());
    SegmentSummary inBoth = inMain;
    while (reader.hasNext()) {
      ChunkParts parts = reader.nextParts();
      inMain = inMain.plus(parts.main());
      inBoth = inBoth.plus(parts.whole());
    }
    if (!inMain.equals(footer.contents()) || !inBoth.equals(segment.contents())) {
      throw damaged("its footer does not describe its chunks");
    }
    return segment.describe();
  }

  private Path sidePath() throws CorruptFileException {
    return SegmentName.of(path).orElseThrow(() -> damaged("it has been renamed")).sideNextTo(path);
  }

  Path path() {
    return path;
  }

  SegmentFileReader reader(BlockIndex index, long position) {
    return new SegmentFileReader(this, index, this::read, position);
  }

  /**
   * Decodes the links in any file of a store: closed, open, half written or set aside. It stops
   * quietly at the first bytes that are not a sound frame, so only {@link #check} proves it whole.
   */
  public static void forEachLink(Path path, Consumer<Link> action) {
    try (SegmentFile file = open(path)) {
      for (long offset = 0; offset < file.size(); ) {
        ByteBuffer frame = file.frameAt(offset);
        Chunk chunk = file.unpack(chunkIn(frame));
        for (int row = 0; row < chunk.size(); row++) {
          action.accept(chunk.link(row));
        }
        offset += frame.limit();
      }
    } catch (CorruptFileException endOfFrames) {
      // The remaining bytes are the index, or a torn write.
    }
  }

  static SegmentFile open(Path path) throws CorruptFileException {
    try {
      return new SegmentFile(path, FileChannel.open(path));
    } catch (NoSuchFileException e) {
      throw new CorruptFileException(path, "it has vanished");
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot open " + path, e);
    }
  }

  static int frameBytes(StoredChunk chunk) {
    return FRAME_OVERHEAD_BYTES + chunk.survivors().length + chunk.packed().length;
  }

  static void putFrame(ByteBuffer out, StoredChunk chunk) {
    int start = out.position();
    out.putInt(frameBytes(chunk)).putLong(chunk.from()).putLong(chunk.to());
    out.putInt(chunk.survivors().length).put(chunk.survivors()).put(chunk.packed());
    putChecksum(out, start);
  }

  /** Verifies the next frame in a block and steps over it. */
  ByteBuffer takeFrame(ByteBuffer block) throws CorruptFileException {
    int length = frameLength(block, block.remaining());
    ByteBuffer frame = verified(block.slice(block.position(), length), "a chunk");
    long from = frame.getLong(Integer.BYTES);
    if (from < 0 || frame.getLong(Integer.BYTES + Long.BYTES) <= from) {
      throw damaged("the span of a chunk is impossible");
    }
    int survivorsBytes = frame.getInt(FRAME_OVERHEAD_BYTES - CHECKSUM_BYTES - Integer.BYTES);
    int packedBytes = length - FRAME_OVERHEAD_BYTES - survivorsBytes;
    if (survivorsBytes < 0 || (packedBytes != 0 && packedBytes < PackedChunk.HEADER_BYTES)) {
      throw damaged("the parts of a chunk do not add up");
    }
    block.position(block.position() + length);
    return frame;
  }

  static PositionRange spanOf(ByteBuffer frame) {
    return new PositionRange(
        frame.getLong(Integer.BYTES), frame.getLong(Integer.BYTES + Long.BYTES));
  }

  static StoredChunk chunkIn(ByteBuffer frame) {
    int length = frame.getInt();
    long from = frame.getLong();
    long to = frame.getLong();
    byte[] survivors = new byte[frame.getInt()];
    byte[] packed = new byte[length - FRAME_OVERHEAD_BYTES - survivors.length];
    frame.get(survivors).get(packed);
    return new StoredChunk(from, to, survivors, packed);
  }

  /** Returns all bytes that follow the frames. */
  static ByteBuffer ending(Footer described, BlockIndex index) {
    SegmentSummary contents = described.contents();
    int blocks = index.blocks();
    ByteBuffer out = ByteBuffer.allocate(indexBytes(blocks) + FOOTER_BYTES + TRAILER_BYTES);
    out.asLongBuffer().put(index.positions(), 0, blocks).put(index.offsets(), 0, blocks);
    putChecksum(out.position(indexBytes(blocks) - CHECKSUM_BYTES), 0);

    int footer = out.position();
    out.putLong(contents.from()).putLong(contents.to()).putLong(contents.links());
    out.putLong(contents.earliestMillis()).putLong(contents.latestMillis());
    int flags = (contents.repacked() ? REPACKED : 0) | (described.hasSide() ? HAS_SIDE : 0);
    out.putInt(contents.chunks()).put((byte) flags);
    putChecksum(out.putInt(blocks).putLong(index.frameBytes()), footer);

    int trailer = out.position();
    putChecksum(out.putInt(MAGIC).putInt(VERSION), trailer);
    return out.flip();
  }

  Footer readFooter() throws CorruptFileException {
    long size = size();
    ByteBuffer tail = read(size - FOOTER_BYTES - TRAILER_BYTES, FOOTER_BYTES + TRAILER_BYTES);
    int version = versionIn(verified(tail.slice(FOOTER_BYTES, TRAILER_BYTES), "the trailer"));
    ByteBuffer in = verified(tail.slice(0, FOOTER_BYTES), "the footer");
    byte flags = in.get(FLAGS_AT);
    var contents =
        new SegmentSummary(
            in.getLong(),
            in.getLong(),
            in.getLong(),
            in.getLong(),
            in.getLong(),
            in.getInt(),
            (in.get() & REPACKED) != 0);
    var footer = new Footer(contents, in.getInt(), in.getLong(), (flags & HAS_SIDE) != 0, version);
    if (footer.blocks() < 1
        || footer.blocks() > footer.frameBytes() / FRAME_OVERHEAD_BYTES
        || footer.frameBytes() > size) {
      throw damaged("its footer is impossible");
    }
    if (footer.fileBytes() != size) {
      throw damaged("it has " + size + " bytes, not " + footer.fileBytes());
    }
    if (SegmentName.of(path).filter(name -> name.from() != contents.from()).isPresent()) {
      throw damaged("it holds " + contents.span() + ", unlike its name");
    }
    return footer;
  }

  BlockIndex readIndex(Footer footer) throws CorruptFileException {
    int blocks = footer.blocks();
    long[] positions = new long[blocks];
    long[] offsets = new long[blocks];
    ByteBuffer in = verified(read(footer.frameBytes(), indexBytes(blocks)), "the index");
    in.asLongBuffer().get(positions).get(offsets);
    var index =
        new BlockIndex(positions, offsets, blocks, footer.contents().to(), footer.frameBytes());
    if (!index.ascendsFrom(footer.contents().from())) {
      throw damaged("its index is out of order");
    }
    return index;
  }

  /**
   * Indexes the frames from the file's start on, as far as they are sound and follow each other.
   */
  BlockIndex indexSoundFrames(long from) {
    BlockIndex index = BlockIndex.startingAt(from);
    try {
      while (true) {
        ByteBuffer frame = frameAt(index.frameBytes());
        if (spanOf(frame).from() != index.to()) {
          return index;
        }
        index = index.plus(spanOf(frame).to(), frame.limit());
      }
    } catch (CorruptFileException endOfFrames) {
      return index;
    }
  }

  /**
   * The index, with a further block wherever a sound frame follows a damaged one in that block. A
   * damaged frame's length is believed only if the lengths lead exactly to the block's end.
   */
  BlockIndex splitBehindDamage(BlockIndex index, int block) {
    BlockIndex split = index;
    long offset = index.offsets()[block];
    long end = offset + index.bytesOf(block);
    try {
      for (boolean followsDamage = false; offset < end; ) {
        int length = frameLength(read(offset, Integer.BYTES), MAX_FRAME_BYTES);
        try {
          long from = spanOf(frameAt(offset)).from();
          if (followsDamage) {
            split = split.inserting(block + 1 + split.blocks() - index.blocks(), from, offset);
          }
          followsDamage = false;
        } catch (CorruptFileException _) {
          followsDamage = true;
        }
        offset += length;
      }
    } catch (CorruptFileException _) {
      return index;
    }
    return offset == end && split.ascendsFrom(index.positions()[0]) ? split : index;
  }

  private ByteBuffer frameAt(long offset) throws CorruptFileException {
    return takeFrame(read(offset, frameLength(read(offset, Integer.BYTES), MAX_FRAME_BYTES)));
  }

  ByteBuffer read(long offset, int length) throws CorruptFileException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    read(offset, bytes);
    return bytes.flip();
  }

  void read(long offset, ByteBuffer into) throws CorruptFileException {
    try {
      if (offset >= 0 && FileIo.readIntact(channel, offset, into)) {
        return;
      }
    } catch (ClosedChannelException e) {
      throw new UncheckedIOException("Cannot read " + path, e);
    }
    throw damaged("it is cut short, or cannot be read");
  }

  CorruptFileException damaged(String reason) {
    return new CorruptFileException(path, reason);
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot close " + path, e);
    }
  }

  private Chunk unpack(StoredChunk stored) throws CorruptFileException {
    try {
      return stored.chunk().unpack();
    } catch (IllegalArgumentException malformed) {
      throw damaged("a chunk cannot be unpacked");
    }
  }

  private long size() {
    try {
      return channel.size();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + path, e);
    }
  }

  private int frameLength(ByteBuffer in, int limit) throws CorruptFileException {
    int length = in.remaining() < Integer.BYTES ? 0 : in.getInt(in.position());
    if (length < FRAME_OVERHEAD_BYTES || length > limit) {
      throw damaged("the length of a chunk is impossible");
    }
    return length;
  }

  private int versionIn(ByteBuffer trailer) throws CorruptFileException {
    if (trailer.getInt() != MAGIC) {
      throw damaged("it is not a segment");
    }
    int version = trailer.getInt();
    if (version < 1 || version > VERSION) {
      throw new NewerFormatException(path, version, VERSION);
    }
    return version;
  }

  private ByteBuffer verified(ByteBuffer part, String what) throws CorruptFileException {
    int end = part.limit() - CHECKSUM_BYTES;
    if (part.getInt(end) != FileIo.checksum(part, 0, end)) {
      throw damaged("the checksum of " + what + " is wrong");
    }
    return part;
  }

  private static void putChecksum(ByteBuffer out, int start) {
    out.putInt(FileIo.checksum(out, start, out.position()));
  }

  private static int indexBytes(int blocks) {
    return 2 * Long.BYTES * blocks + CHECKSUM_BYTES;
  }
}
