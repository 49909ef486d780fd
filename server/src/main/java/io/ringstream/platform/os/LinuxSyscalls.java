package io.ringstream.platform.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Linux system calls that Java does not offer. Check {@link #isHere} first. */
public final class LinuxSyscalls {
  private static final int READ_WRITE = 0x3;
  private static final int PRIVATE_ANONYMOUS = 0x22;
  private static final int HUGE_PAGES = 14;
  private static final int SCHED_BATCH = 3;
  private static final int RESET_ON_FORK = 0x40000000;
  private static final int SCHED_DEADLINE = 6;
  private static final long FLAGS_RESET_ON_FORK_AND_RECLAIM = 0x3;
  private static final int SCHED_ATTR_BYTES = 48;

  /** The number of sched_setattr(2) by architecture. The C library wraps it only from 2.41 on. */
  private static final Map<String, Long> SET_ATTRIBUTES = Map.of("amd64", 314L, "aarch64", 274L);

  /** Linked at the first call, which never comes on another system. */
  private static final class Libc {
    static final MethodHandle MMAP =
        link(
            "mmap",
            FunctionDescriptor.of(
                ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    static final MethodHandle MADVISE =
        link("madvise", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));
    static final MethodHandle MUNMAP =
        link("munmap", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG));
    static final MethodHandle NICE = link("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    static final MethodHandle SET_PRIORITY =
        link("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    static final MethodHandle SET_SCHEDULER =
        link("sched_setscheduler", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, ADDRESS));
    static final MethodHandle SYSCALL =
        link(
            "syscall",
            FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
  }

  private LinuxSyscalls() {}

  public static boolean isHere() {
    return System.getProperty("os.name").equals("Linux");
  }

  /** Zeroed memory, in huge pages where there are any. It is not resident until it is touched. */
  public static MemorySegment map(long bytes) {
    Object mapped =
        call(Libc.MMAP, MemorySegment.NULL, bytes, READ_WRITE, PRIVATE_ANONYMOUS, -1, 0L);
    var start = (MemorySegment) requireNonNull(mapped);
    if (start.address() == -1) {
      throw new OutOfMemoryError("the kernel refused " + bytes + " bytes");
    }
    call(Libc.MADVISE, start, bytes, HUGE_PAGES);
    return start.reinterpret(bytes);
  }

  /** Gives back what {@link #map} returned. Touching it afterwards crashes the process. */
  public static void unmap(MemorySegment mapped) {
    call(Libc.MUNMAP, mapped, mapped.byteSize());
  }

  /** Adds to the niceness of the calling thread alone. Only a privileged one can lessen it. */
  public static void nice(int more) {
    call(Libc.NICE, more);
  }

  /** Takes the kernel's id of a thread of this process. Returns false if the system refuses. */
  static boolean setNiceness(int thread, int niceness) {
    return (int) requireNonNull(call(Libc.SET_PRIORITY, 0, thread, niceness)) == 0;
  }

  public static int niceness() {
    return (int) requireNonNull(call(Libc.NICE, 0));
  }

  /** Threads that the calling one starts will not inherit a niceness below zero. */
  static void keepPrivilegeToItself() {
    setPolicy(RESET_ON_FORK);
  }

  static void scheduleAsBatch() {
    setPolicy(SCHED_BATCH);
  }

  /**
   * Gives the calling thread the policy SCHED_DEADLINE, unless the system refuses.
   *
   * <pre>
   * size:4 policy:4 flags:8 niceness:4 priority:4 runtime:8 deadline:8 period:8
   * </pre>
   */
  static void scheduleByDeadline(long budgetNanos, long periodNanos) {
    Long number = SET_ATTRIBUTES.get(System.getProperty("os.arch"));
    if (number == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, SCHED_ATTR_BYTES);
      attributes.set(JAVA_INT, 4, SCHED_DEADLINE);
      attributes.set(JAVA_LONG, 8, FLAGS_RESET_ON_FORK_AND_RECLAIM);
      attributes.set(JAVA_LONG, 24, budgetNanos);
      attributes.set(JAVA_LONG, 32, periodNanos);
      attributes.set(JAVA_LONG, 40, periodNanos);
      call(Libc.SYSCALL, number, 0L, attributes, 0L);
    }
  }

  private static void setPolicy(int policy) {
    try (Arena arena = Arena.ofConfined()) {
      call(Libc.SET_SCHEDULER, 0, policy, arena.allocate(JAVA_INT));
    }
  }

  static MethodHandle link(String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }

  static @Nullable Object call(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable impossible) {
      throw new LinkageError("a system call could not be made", impossible);
    }
  }
}
