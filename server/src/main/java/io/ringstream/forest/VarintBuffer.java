package io.ringstream.forest;

import io.ringstream.model.LinkAddress;
import io.ringstream.model.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * One section of a window's bundle, which is either written or read from its start. It grows as it
 * is written. An address is stored as a zigzag varint of its step from the address before.
 */
public final class VarintBuffer {
  static final int MAX_VARINT_BYTES = 10;

  private ByteBuffer bytes;
  private long lastAddress;

  public VarintBuffer() {
    this(ByteBuffer.allocate(256));
  }

  public VarintBuffer(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  int position() {
    return bytes.position();
  }

  public boolean hasRemaining() {
    return bytes.hasRemaining();
  }

  /** Sets the address from which the next one is a step. */
  void stepFrom(long address) {
    lastAddress = LinkAddress.endLast(address);
  }

  public VarintBuffer put(long number) {
    Varints.put(withRoom(), number);
    return this;
  }

  public VarintBuffer putLong(long word) {
    withRoom().putLong(word);
    return this;
  }

  VarintBuffer putInt(int word) {
    withRoom().putInt(word);
    return this;
  }

  public VarintBuffer putAddress(long address) {
    long step = LinkAddress.endLast(address) - lastAddress;
    lastAddress += step;
    return put(step << 1 ^ step >> 63);
  }

  public long get() {
    return Varints.get(bytes);
  }

  public long getLong() {
    return bytes.getLong();
  }

  public long getAddress() {
    long code = get();
    lastAddress += code >>> 1 ^ -(code & 1);
    return LinkAddress.ofEndLast(lastAddress);
  }

  /** A copy of what has been written. */
  public byte[] toArray() {
    return Arrays.copyOf(bytes.array(), bytes.position());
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
