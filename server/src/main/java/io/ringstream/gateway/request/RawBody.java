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
  private static final int SMALL_PIECE_BYTES = 2048;

  private final Deque<Buffer> pieces = new ArrayDeque<>(4);
  private int readInFirst;
  private int heldBytes;

  public void append(Buffer piece) {
    if (piece.length() == 0) {
      return;
    }
    heldBytes += piece.length();
    Buffer last = pieces.peekLast();
    if (last != null && last.length() + piece.length() <= SMALL_PIECE_BYTES) {
      pieces.removeLast();
      pieces.add(
          Buffer.buffer(last.length() + piece.length()).appendBuffer(last).appendBuffer(piece));
    } else {
      pieces.add(piece);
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
    while (copied < length && !pieces.isEmpty()) {
      Buffer first = pieces.getFirst();
      int count = Math.min(length - copied, first.length() - readInFirst);
      first.getBytes(readInFirst, readInFirst + count, into, offset + copied);
      copied += count;
      readInFirst += count;
      if (readInFirst == first.length()) {
        heldBytes -= pieces.removeFirst().length();
        readInFirst = 0;
      }
    }
    return copied == 0 && length > 0 ? -1 : copied;
  }

  @Override
  public void close() {
    pieces.clear();
    heldBytes = 0;
    readInFirst = 0;
  }
}
