package io.ringstream.shard.store;

import com.github.luben.zstd.Zstd;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.ringstream.model.BlockSummaries;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.CorruptFileException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The summaries of one closed segment's blocks. A block is a chunk's late links, or its others. The
 * file is derived from the segment, and is written again if it is lost or damaged.
 *
 * <pre>
 * a {@link ChecksummedFile} of: length of the CBOR i32 | this record as CBOR, compressed by zstd
 * </pre>
 *
 * @param segment the fingerprint of the segment's files
 * @param vacant a bit for each position without a link, from the segment's first on, or null if
 *     there are too many positions
 */
record SummaryFile(long segment, BlockSummaries blocks, byte @Nullable [] vacant) {
  private static final int MAGIC = 0x5253534d; // "RSSM"

  /** Empty if the file is missing, damaged or of another segment. */
  static Optional<SummaryFile> read(Path file, ClosedSegment of) {
    try {
      byte[] payload = ChecksummedFile.readIntact(file, MAGIC);
      byte[] plain =
          Zstd.decompress(
              Arrays.copyOfRange(payload, Integer.BYTES, payload.length),
              ByteBuffer.wrap(payload).getInt());
      return Optional.of(CborCodec.decode(plain, SummaryFile.class))
          .filter(summary -> summary.segment == of.fingerprint());
    } catch (CorruptFileException | UncheckedIOException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  void write(Path file) {
    byte[] plain = CborCodec.encode(this);
    ChecksummedFile.writeUnsynced(
        file, MAGIC, Bytes.concat(Ints.toByteArray(plain.length), Zstd.compress(plain, 1)));
  }
}
