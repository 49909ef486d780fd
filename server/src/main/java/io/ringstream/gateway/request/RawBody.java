package io.ringstream.gateway.request;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.vertx.core.buffer.Buffer;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * A request's body, kept on the heap in pieces that are all full. It can be read once, and releases
 * each piece as soon as that has been read. One thread fills it, and then one thread reads or
 * closes it.
 */
public final class RawBody extends InputStream {
  /** Pieces this small are merged, or their headers would outweigh the bytes that are counted. */
  private static final int SMALL_PIECE_BYTES = 2048;

  private static final SpareBlocks SPARE = new SpareBlocks();

  private final Deque<byte[]> pieces = new ArrayDeque<>(4);
  private int readInFirst;
  private int heldBytes;

  public void append(Buffer buffer) {
    append(ByteBuffer.wrap(buffer.getBytes()));
  }

  /** Copies all that remains of {@code bytes}. */
  public void append(ByteBuffer bytes) {
    heldBytes += bytes.remaining();
    while (bytes.remaining() >= SpareBlocks.BLOCK_BYTES) {
      byte[] block = SPARE.take();
      bytes.get(block);
      pieces.add(block);
    }
    int rest = bytes.remaining();
    if (rest > 0) {
      byte[] last = pieces.peekLast();
      byte[] piece =
          last != null && last.length + rest <= SMALL_PIECE_BYTES
              ? Arrays.copyOf(pieces.removeLast(), last.length + rest)
              : new byte[rest];
      bytes.get(piece, piece.length - rest, rest);
      pieces.add(piece);
    }
  }

  public int heldBytes() {
    return heldBytes;
  }

  /** Of the pieces that it still holds, which are all before the first read. */
  HashCode sha256() {
    Hasher hasher = Hashing.sha256().newHasher();
    pieces.forEach(hasher::putBytes);
    return hasher.hash();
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
      byte[] first = pieces.getFirst();
      int count = Math.min(length - copied, first.length - readInFirst);
      System.arraycopy(first, readInFirst, into, offset + copied, count);
      copied += count;
      readInFirst += count;
      if (readInFirst == first.length) {
        releaseFirst();
      }
    }
    return copied == 0 && length > 0 ? -1 : copied;
  }

  @Override
  public void close() {
    while (!pieces.isEmpty()) {
      releaseFirst();
    }
  }

  private void releaseFirst() {
    byte[] first = pieces.removeFirst();
    heldBytes -= first.length;
    readInFirst = 0;
    if (first.length == SpareBlocks.BLOCK_BYTES) {
      SPARE.giveBack(first);
    }
  }
}
