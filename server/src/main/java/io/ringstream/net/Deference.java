package io.ringstream.net;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;

/**
 * Lets a thread give way to the rest of its node. A node has one core, and the kernel would share
 * it evenly between taking on new work and finishing what has been promised.
 */
public final class Deference {
  /** Such a thread gets a third of the time of any other that wants the core. */
  private static final int NICENESS = 5;

  private Deference() {}

  /** Threads that give way, all alike: a cut must read links faster than the parser adds them. */
  public static ThreadFactory threads(Thread.Builder builder) {
    return work ->
        builder.unstarted(
            () -> {
              giveWay();
              work.run();
            });
  }

  /** Java's own priorities do nothing on Linux, and only there is niceness a thread's own. */
  private static void giveWay() {
    if (System.getProperty("os.name").equals("Linux")) {
      Linker linker = Linker.nativeLinker();
      MethodHandle nice =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("nice"),
              FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));
      try {
        nice.invokeExact(NICENESS);
      } catch (Throwable impossible) {
        throw new LinkageError("a system call could not be made", impossible);
      }
    }
  }
}
