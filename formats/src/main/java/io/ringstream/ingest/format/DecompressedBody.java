package io.ringstream.ingest.format;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The bytes of a body once decompressed, counted and hashed as they pass. */
public final class DecompressedBody extends InputStream {
  static final int MAX_BYTES = 64 << 20;

  /** 8 MiB, the most that RFC 9659 lets a sender ask for. It lies outside the heap. */
  private static final int MAX_ZSTD_WINDOW_LOG = 23;

  private static final byte[] GZIP_MAGIC = {0x1f, (byte) 0x8b};
  private static final byte[] ZSTD_MAGIC = {0x28, (byte) 0xb5, 0x2f, (byte) 0xfd};

  private final InputStream plain;
  private final HashStream64 hash;
  private final Runnable beforeEachRead;
  private int bytesRead;

  DecompressedBody(
      InputStream raw, @Nullable String contentEncoding, HashStream64 hash, Runnable beforeEachRead)
      throws IOException {
    this.plain = decompressed(raw, contentEncoding);
    this.hash = hash;
    this.beforeEachRead = beforeEachRead;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    beforeEachRead.run();
    int count = plain.read(into, offset, Math.min(length, RecordBuffer.USUAL_BYTES));
    if (count > 0) {
      bytesRead += count;
      if (bytesRead > MAX_BYTES) {
        throw new Refusal(
            Code.TOO_LARGE, "A body may have 64 MiB once decompressed. Send smaller batches.");
      }
      hash.putBytes(into, offset, count);
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    plain.close();
  }

  private static InputStream decompressed(InputStream raw, @Nullable String contentEncoding)
      throws IOException {
    var in = new PushbackInputStream(raw, ZSTD_MAGIC.length);
    byte[] head = in.readNBytes(ZSTD_MAGIC.length);
    in.unread(head);
    String declared = contentEncoding == null ? "" : contentEncoding.strip();
    return switch (declared.toLowerCase(Locale.ROOT)) {
      case "gzip", "x-gzip" -> new StrictGzipStream(in);
      case "zstd" -> zstd(in);
      case "", "identity" ->
          startsWith(head, GZIP_MAGIC) ? new StrictGzipStream(in) : isZstd(head) ? zstd(in) : in;
      default ->
          throw new Refusal(
              Code.INVALID_REQUEST, "Content-Encoding must be gzip, zstd or identity.");
    };
  }

  /** Whether the first four bytes begin a frame of data, or a skippable one as pzstd writes. */
  public static boolean isZstd(byte[] head) {
    return startsWith(head, ZSTD_MAGIC)
        || (head.length >= ZSTD_MAGIC.length
            && (head[0] & 0xf0) == 0x50
            && head[1] == 0x2a
            && head[2] == 0x4d
            && head[3] == 0x18);
  }

  private static InputStream zstd(InputStream in) throws IOException {
    return new ZstdInputStreamNoFinalizer(in, RecyclingBufferPool.INSTANCE)
        .setLongMax(MAX_ZSTD_WINDOW_LOG);
  }

  private static boolean startsWith(byte[] head, byte[] magic) {
    return head.length >= magic.length
        && Arrays.equals(head, 0, magic.length, magic, 0, magic.length);
  }
}
