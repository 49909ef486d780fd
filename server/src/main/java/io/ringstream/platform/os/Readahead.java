package io.ringstream.platform.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.FileSystems;
import java.nio.file.Path;

/**
 * Asks Linux to start reading parts of a file into the page cache, without waiting for them. One
 * thread can thereby keep hundreds of reads in flight, where blocking reads would leave an SSD
 * nearly idle. It is only a hint: elsewhere, and on any failure, it does nothing.
 */
public final class Readahead implements AutoCloseable {
  private static final int NO_FILE = -1;
  private static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;
  private static final int WILL_NEED = 3;

  private int descriptor = NO_FILE;

  /** Linked at the first call, which never comes on another system. */
  private static final class Libc {
    static final MethodHandle OPEN =
        LinuxSyscalls.link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    static final MethodHandle ADVISE =
        LinuxSyscalls.link(
            "posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    static final MethodHandle CLOSE =
        LinuxSyscalls.link("close", FunctionDescriptor.ofVoid(JAVA_INT));
  }

  public Readahead(Path file) {
    if (LinuxSyscalls.isHere() && file.getFileSystem() == FileSystems.getDefault()) {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment name = arena.allocateFrom(file.toString());
        descriptor =
            (int) requireNonNull(LinuxSyscalls.call(Libc.OPEN, name, READ_ONLY_CLOSE_ON_EXEC));
      }
    }
  }

  public void request(long offset, long bytes) {
    if (descriptor != NO_FILE) {
      try {
        Libc.ADVISE.invokeExact(descriptor, offset, bytes, WILL_NEED);
      } catch (Throwable impossible) {
        throw new LinkageError("a system call could not be made", impossible);
      }
    }
  }

  @Override
  public void close() {
    if (descriptor != NO_FILE) {
      LinuxSyscalls.call(Libc.CLOSE, descriptor);
      descriptor = NO_FILE;
    }
  }
}
