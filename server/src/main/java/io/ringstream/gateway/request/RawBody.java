package io.ringstream.gateway.request;

import io.vertx.core.buffer.Buffer;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A request's body, kept in the heap buffers in which it arrived. It can be read once, and releases
 * each buffer as soon as that has been read. One thread fills it, and then one thread reads it.
 */
public final class RawBody extends InputStream {
  /** Pieces this small are merged, or their wrappers would outweigh the bytes that are counted. */
  private static final int SMALL_BUFFER_BYTES = 2048;

  private final Deque<Buffer> buffers = new ArrayDeque<>(4);
  private int readInFirst;
  private int heldBytes;

  public void append(Buffer buffer) {
    if (buffer.length() == 0) {
      return;
    }
    heldBytes += buffer.length();
    Buffer last = buffers.peekLast();
    if (last != null && last.length() + buffer.length() <= SMALL_BUFFER_BYTES) {
      buffers.removeLast();
      buffers.add(
          Buffer.buffer(last.length() + buffer.length()).appendBuffer(last).appendBuffer(buffer));
    } else {
      buffers.add(buffer);
    }
  }

  public int heldBytes() {
    return heldBytes;
  }

  @Override
  public int available() {
    return heldBytes - readInFirst;
  }

  @Override
  public int read() {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) {
    int copied = 0;
    while (copied < length && !buffers.isEmpty()) {
      Buffer first = buffers.getFirst();
      int count = Math.min(length - copied, first.length() - readInFirst);
      first.getBytes(readInFirst, readInFirst + count, into, offset + copied);
      copied += count;
      readInFirst += count;
      if (readInFirst == first.length()) {
        heldBytes -= buffers.removeFirst().length();
        readInFirst = 0;
      }
    }
    return copied == 0 && length > 0 ? -1 : copied;
  }

  @Override
  public void close() {
    buffers.clear();
    heldBytes = 0;
    readInFirst = 0;
  }
}
