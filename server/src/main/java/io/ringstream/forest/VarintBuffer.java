package io.ringstream.forest;

import io.ringstream.model.LinkAddress;
import io.ringstream.model.Varints;
import java.nio.ByteBuffer;

/**
 * One section of a window's bundle, which is either written or read from its start. It grows as it
 * is written. An address is stored as a zigzag varint of its step from the address before.
 */
final class VarintBuffer {
  static final int MAX_VARINT_BYTES = 10;

  private ByteBuffer bytes;
  private long lastAddress;

  VarintBuffer() {
    this(ByteBuffer.allocate(256));
  }

  VarintBuffer(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  int position() {
    return bytes.position();
  }

  boolean hasRemaining() {
    return bytes.hasRemaining();
  }

  /** Sets the address from which the next one is a step. */
  void stepFrom(long address) {
    lastAddress = LinkAddress.endLast(address);
  }

  VarintBuffer put(long number) {
    Varints.put(withRoom(), number);
    return this;
  }

  VarintBuffer putLong(long word) {
    withRoom().putLong(word);
    return this;
  }

  VarintBuffer putInt(int word) {
    withRoom().putInt(word);
    return this;
  }

  VarintBuffer putAddress(long address) {
    long step = LinkAddress.endLast(address) - lastAddress;
    lastAddress += step;
    return put(step << 1 ^ step >> 63);
  }

  long get() {
    return Varints.get(bytes);
  }

  long getLong() {
    return bytes.getLong();
  }

  long getAddress() {
    long code = get();
    lastAddress += code >>> 1 ^ -(code & 1);
    return LinkAddress.ofEndLast(lastAddress);
  }

  /** Moves what has been written to {@code out}, and begins anew. */
  void drainTo(ByteBuffer out) {
    out.put(bytes.flip());
    bytes.clear();
    lastAddress = 0;
  }

  private ByteBuffer withRoom() {
    if (bytes.remaining() < MAX_VARINT_BYTES) {
      bytes = ByteBuffer.allocate(2 * bytes.capacity()).put(bytes.flip());
    }
    return bytes;
  }
}
