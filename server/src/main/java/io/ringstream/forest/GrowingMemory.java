package io.ringstream.forest;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** Zeroed memory outside the heap that doubles as it is appended to. */
public final class GrowingMemory implements ByteRange, AutoCloseable {
  private OffHeapMemory memory = new OffHeapMemory(0);
  private long size;

  /** Adds that many bytes, and returns where they begin. An earlier segment is then invalid. */
  long extend(long bytes) {
    if (size + bytes > memory.segment().byteSize()) {
      var larger = new OffHeapMemory(2 * (size + bytes));
      MemorySegment.copy(memory.segment(), 0, larger.segment(), 0, size);
      memory.close();
      memory = larger;
    }
    size += bytes;
    return size - bytes;
  }

  public long append(ByteBuffer bytes) {
    long offset = extend(bytes.remaining());
    MemorySegment.copy(MemorySegment.ofBuffer(bytes), 0, segment(), offset, bytes.remaining());
    return offset;
  }

  MemorySegment segment() {
    return memory.segment();
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public ByteBuffer read(long offset, int length) {
    return ByteBuffer.wrap(segment().asSlice(offset, length).toArray(JAVA_BYTE));
  }

  @Override
  public void close() {
    memory.close();
  }
}
