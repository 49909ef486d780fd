package io.ringstream.ingest.format;

import com.google.common.io.CountingInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/**
 * Decompresses gzip, avoiding two faults of the JDK's stream on a body of several members: it ends
 * silently at a damaged member, which would lose links, and it recurses once for each empty member.
 */
public final class StrictGzipStream extends GZIPInputStream {
  private static final int BUFFER_BYTES = 16 << 10;
  private static final int TRAILER_BYTES = 8;
  private static final int MAX_EMPTY_MEMBERS = 64;

  private final CountingInputStream raw;
  private long givenToInflater;
  private int depth;

  public StrictGzipStream(InputStream raw) throws IOException {
    var counted = new CountingInputStream(raw);
    super(counted, BUFFER_BYTES);
    this.raw = counted;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (depth > MAX_EMPTY_MEMBERS) {
      throw new ZipException("too many empty gzip members in a row");
    }
    depth++;
    int count = super.read(into, offset, length);
    depth--;
    if (count < 0 && inf.getRemaining() + raw.getCount() - givenToInflater != TRAILER_BYTES) {
      throw new ZipException("stray bytes follow the last gzip member");
    }
    return count;
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    givenToInflater = raw.getCount();
  }
}
