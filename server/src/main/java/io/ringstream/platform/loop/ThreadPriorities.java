package io.ringstream.platform.loop;

import io.ringstream.platform.os.LinuxSyscalls;
import java.util.concurrent.ThreadFactory;

/**
 * Sets the scheduling priorities of a node's threads. A node has one core, and the kernel would
 * share it evenly between taking on new work and finishing what has been promised.
 */
public final class ThreadPriorities {
  /** Such a thread gets a third of the time of any other that wants the core. */
  private static final int NICENESS = 5;

  /** Such a thread gets nine times as much as any other. */
  private static final int PRIORITY_BOOST = -10;

  private ThreadPriorities() {}

  /** Threads that give way, all alike: a cut must read links faster than the parser adds them. */
  public static ThreadFactory threads(Thread.Builder builder) {
    return work ->
        builder.unstarted(
            () -> {
              giveWay();
              work.run();
            });
  }

  /**
   * Has all others give way to the calling thread, if the system allows, until it runs the result.
   */
  public static Runnable goFirst() {
    if (!LinuxSyscalls.isHere()) {
      return () -> {};
    }
    int usual = LinuxSyscalls.niceness();
    LinuxSyscalls.keepPrivilegeToItself();
    LinuxSyscalls.nice(PRIORITY_BOOST);
    return () -> LinuxSyscalls.nice(usual - LinuxSyscalls.niceness());
  }

  /** Java's own priorities do nothing on Linux, and only there is niceness a thread's own. */
  private static void giveWay() {
    if (LinuxSyscalls.isHere()) {
      LinuxSyscalls.nice(NICENESS);
    }
  }
}
