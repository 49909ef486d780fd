package io.ringstream.forest;

import io.ringstream.platform.os.LinuxSyscalls;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Zeroed memory outside the heap. On Linux it comes straight from the kernel: it is not resident
 * until touched, it goes back the moment it is closed, and it has huge pages, without which nearly
 * every lookup in a large stage would also miss the TLB.
 */
public final class OffHeapMemory implements AutoCloseable {
  /**
   * Up to this size, memory comes from the heap and is not worth a mapping. A simulation makes
   * thousands, and kills their owners.
   */
  private static final int MAX_HEAP_BYTES = 64 * 1024;

  private final MemorySegment segment;
  private final Runnable release;

  @SuppressWarnings("MustBeClosedChecker") // The arena is closed when this is.
  public OffHeapMemory(long bytes) {
    if (bytes <= MAX_HEAP_BYTES) {
      segment = MemorySegment.ofArray(new byte[(int) bytes]);
      release = () -> {};
    } else if (LinuxSyscalls.isHere()) {
      MemorySegment mapped = LinuxSyscalls.map(bytes);
      segment = mapped;
      release = () -> LinuxSyscalls.unmap(mapped);
    } else {
      Arena arena = Arena.ofShared();
      segment = arena.allocate(bytes, Long.BYTES);
      release = arena::close;
    }
  }

  public MemorySegment segment() {
    return segment;
  }

  @Override
  public void close() {
    release.run();
  }
}
