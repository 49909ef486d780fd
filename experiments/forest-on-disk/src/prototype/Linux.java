package prototype;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;

/** The system calls of x86-64 Linux for direct and asynchronous I/O, which the JDK lacks. */
final class Linux {
  static final long CLOSE = 3;
  static final long PREAD = 17;
  static final long PWRITE = 18;
  static final long IO_SETUP = 206;
  static final long IO_GETEVENTS = 208;
  static final long IO_SUBMIT = 209;
  private static final long OPEN = 2;
  private static final long MMAP = 9;
  private static final long MUNMAP = 11;
  private static final long MADVISE = 28;
  private static final long READ_WRITE_CREATE_DIRECT = 02 | 0100 | 040000;
  private static final long PRIVATE_ANONYMOUS = 0x22;
  private static final long HUGE_PAGES = 14;

  private static final MethodHandle SYSCALL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(
                  JAVA_LONG, Collections.nCopies(7, JAVA_LONG).toArray(MemoryLayout[]::new)),
              Linker.Option.firstVariadicArg(1));

  private Linux() {}

  /** Opens a file whose reads and writes bypass the page cache. */
  static long openDirect(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      return call(
          OPEN, arena.allocateFrom(path.toString()).address(), READ_WRITE_CREATE_DIRECT, 0644);
    }
  }

  /** Returns zeroed, page-aligned memory. */
  static MemorySegment map(long bytes) {
    long address = call(MMAP, 0, bytes, 3, PRIVATE_ANONYMOUS, -1, 0);
    tryCall(MADVISE, address, bytes, HUGE_PAGES);
    return MemorySegment.ofAddress(address).reinterpret(bytes);
  }

  static void unmap(MemorySegment memory) {
    call(MUNMAP, memory.address(), memory.byteSize());
  }

  static long call(long number, long... arguments) {
    long result = tryCall(number, arguments);
    if (result == -1) {
      throw new IllegalStateException("System call " + number + " failed");
    }
    return result;
  }

  static long tryCall(long number, long... arguments) {
    long[] a = Arrays.copyOf(arguments, 6);
    try {
      return (long) SYSCALL.invokeExact(number, a[0], a[1], a[2], a[3], a[4], a[5]);
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    }
  }
}
