package io.ringstream.cli.send;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;

/**
 * Reads a file, and fails if it is truncated meanwhile. Its size would not show that once it has
 * grown again, so each read checks that the last bytes of the one before are still in their place.
 */
final class TruncationCheck implements ReadableByteChannel {
  private static final int CHECKED_BYTES = 4096;

  private final FileChannel file;
  private final ByteBuffer last = ByteBuffer.allocate(CHECKED_BYTES).limit(0);
  private final ByteBuffer found = ByteBuffer.allocate(CHECKED_BYTES);
  private long position;

  TruncationCheck(FileChannel file) {
    this.file = file;
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    int count = file.read(into);
    requireLastBytes();
    if (count > 0) {
      position += count;
      int kept = Math.min(count, CHECKED_BYTES);
      last.clear().put(into.slice(into.position() - kept, kept)).flip();
    }
    return count;
  }

  private void requireLastBytes() throws IOException {
    found.clear().limit(last.limit());
    int count = 0;
    while (found.hasRemaining() && count >= 0) {
      count = file.read(found, position - found.remaining());
    }
    if (!found.flip().equals(last)) {
      throw new IOException(
          "it was truncated or rewritten while it was read. Send the rest from its rotated copy, and use --follow for a log that is in use.");
    }
  }

  @Override
  public boolean isOpen() {
    return file.isOpen();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
