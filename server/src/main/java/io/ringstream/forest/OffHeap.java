package io.ringstream.forest;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * Zeroed memory outside the heap. On Linux it comes straight from the kernel: it is not resident
 * until touched, it goes back the moment it is closed, and it has huge pages, without which nearly
 * every lookup in a large stage would also miss the TLB.
 */
final class OffHeap implements AutoCloseable {
  private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
  private static final int READ_WRITE = 0x3;
  private static final int PRIVATE_ANONYMOUS = 0x22;
  private static final int HUGE_PAGES = 14;

  /** So little is not worth a mapping. A simulation makes thousands, and kills their owners. */
  private static final int MAX_HEAP_BYTES = 64 * 1024;

  private final MemorySegment segment;
  private final Runnable release;

  private static final class Kernel {
    static final MethodHandle MMAP =
        function(
            "mmap",
            FunctionDescriptor.of(
                ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    static final MethodHandle MADVISE =
        function("madvise", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));
    static final MethodHandle MUNMAP =
        function("munmap", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG));

    private static MethodHandle function(String name, FunctionDescriptor signature) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
  }

  @SuppressWarnings("MustBeClosedChecker") // The arena is closed when this is.
  OffHeap(long bytes) {
    if (bytes <= MAX_HEAP_BYTES) {
      segment = MemorySegment.ofArray(new byte[(int) bytes]);
      release = () -> {};
      return;
    }
    if (!LINUX) {
      Arena arena = Arena.ofShared();
      segment = arena.allocate(bytes, Long.BYTES);
      release = arena::close;
      return;
    }
    var start =
        (MemorySegment)
            requireNonNull(
                call(
                    Kernel.MMAP, MemorySegment.NULL, bytes, READ_WRITE, PRIVATE_ANONYMOUS, -1, 0L));
    if (start.address() == -1) {
      throw new OutOfMemoryError("the kernel refused " + bytes + " bytes for a stage");
    }
    call(Kernel.MADVISE, start, bytes, HUGE_PAGES);
    segment = start.reinterpret(bytes);
    release = () -> call(Kernel.MUNMAP, start, bytes);
  }

  MemorySegment segment() {
    return segment;
  }

  @Override
  public void close() {
    release.run();
  }

  private static @Nullable Object call(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable impossible) {
      throw new LinkageError("a system call could not be made", impossible);
    }
  }
}
