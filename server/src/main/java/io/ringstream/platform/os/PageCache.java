package io.ringstream.platform.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.Objects;

/**
 * Gives access to one file's pages in Linux's page cache, without ever waiting for the disk. One
 * thread can thereby take what is cached and keep hundreds of reads in flight for the rest, where
 * blocking reads would leave an SSD nearly idle. On another system, and on any failure, it behaves
 * as if nothing were cached.
 */
public final class PageCache implements AutoCloseable {
  public static final int MAX_READ_BYTES = 16 * 1024;

  private static final int NO_FILE = -1;
  private static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;
  private static final int RANDOM_ACCESS = 1;
  private static final int WILL_NEED = 3;
  private static final int DONT_NEED = 4;
  private static final int NO_WAIT = 0x8;
  private static final int WAIT_BEFORE_AND_WRITE = 0x3;

  /** An {@code iovec}, which is an address and a length, and then the buffer that it describes. */
  private static final int IOVEC_BYTES = 16;

  private static final ThreadLocal<MemorySegment> SCRATCH =
      ThreadLocal.withInitial(
          () -> Arena.ofAuto().allocate(IOVEC_BYTES + MAX_READ_BYTES, Long.BYTES));

  private static final boolean IS_SUPPORTED =
      LinuxSyscalls.isHere() && Linker.nativeLinker().defaultLookup().find("preadv2").isPresent();

  private int descriptor = NO_FILE;

  /** Linked at the first call, which never comes on another system. */
  private static final class Libc {
    static final MethodHandle OPEN =
        LinuxSyscalls.link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    static final MethodHandle READ =
        LinuxSyscalls.link(
            "preadv2",
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT));
    static final MethodHandle ADVISE =
        LinuxSyscalls.link(
            "posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    static final MethodHandle SYNC_RANGE =
        LinuxSyscalls.link(
            "sync_file_range",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    static final MethodHandle CLOSE =
        LinuxSyscalls.link("close", FunctionDescriptor.ofVoid(JAVA_INT));
  }

  public PageCache(Path file) {
    if (IS_SUPPORTED && file.getFileSystem() == FileSystems.getDefault()) {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment name = arena.allocateFrom(file.toString());
        descriptor =
            (int) requireNonNull(LinuxSyscalls.call(Libc.OPEN, name, READ_ONLY_CLOSE_ON_EXEC));
      }
      advise(0, 0, RANDOM_ACCESS);
    }
  }

  /** Has the next read of a synced file come from the disk, as a scrub's must. */
  public static void evict(Path file) {
    evict(file, 0, 0);
  }

  /** The same for a range of the file. */
  public static void evict(Path file, long offset, long bytes) {
    try (var cache = new PageCache(file)) {
      cache.advise(offset, bytes, DONT_NEED);
    }
  }

  /**
   * Waits for the pages of the file that are on their way to the disk, and starts to write all
   * other changed ones. That makes nothing durable. Returns false if it could not be done.
   */
  public static boolean writeBehind(Path file) {
    try (var cache = new PageCache(file)) {
      return cache.descriptor != NO_FILE
          && Objects.equals(
              LinuxSyscalls.call(Libc.SYNC_RANGE, cache.descriptor, 0L, 0L, WAIT_BEFORE_AND_WRITE),
              0);
    }
  }

  /** Copies that range of the file to the start of {@code into}, if all of it is cached. */
  public boolean read(long offset, byte[] into, int length) {
    if (descriptor == NO_FILE || length > MAX_READ_BYTES) {
      return false;
    }
    MemorySegment scratch = SCRATCH.get();
    scratch.set(JAVA_LONG, 0, scratch.address() + IOVEC_BYTES);
    scratch.set(JAVA_LONG, Long.BYTES, length);
    try {
      if ((long) Libc.READ.invokeExact(descriptor, scratch.address(), 1, offset, NO_WAIT)
          != length) {
        return false;
      }
    } catch (Throwable impossible) {
      throw new LinkageError("a system call could not be made", impossible);
    }
    MemorySegment.copy(scratch, JAVA_BYTE, IOVEC_BYTES, into, 0, length);
    return true;
  }

  /** Starts to read that range of the file into the cache. */
  public void readAhead(long offset, long bytes) {
    advise(offset, bytes, WILL_NEED);
  }

  @Override
  public void close() {
    if (descriptor != NO_FILE) {
      LinuxSyscalls.call(Libc.CLOSE, descriptor);
      descriptor = NO_FILE;
    }
  }

  private void advise(long offset, long bytes, int advice) {
    if (descriptor != NO_FILE) {
      try {
        Libc.ADVISE.invokeExact(descriptor, offset, bytes, advice);
      } catch (Throwable impossible) {
        throw new LinkageError("a system call could not be made", impossible);
      }
    }
  }
}
