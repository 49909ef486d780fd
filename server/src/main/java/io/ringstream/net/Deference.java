package io.ringstream.net;

import io.ringstream.kernel.Linux;
import java.util.concurrent.ThreadFactory;

/**
 * Says which of a node's threads gives way to which. A node has one core, and the kernel would
 * share it evenly between taking on new work and finishing what has been promised.
 */
public final class Deference {
  /** Such a thread gets a third of the time of any other that wants the core. */
  private static final int NICENESS = 5;

  /** Such a thread gets nine times as much as any other. */
  private static final int PRECEDENCE = -10;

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

  /**
   * Has all others give way to the calling thread, if the system allows, until it runs the result.
   */
  public static Runnable goFirst() {
    if (!Linux.isHere()) {
      return () -> {};
    }
    int usual = Linux.niceness();
    Linux.keepPrivilegeToItself();
    Linux.nice(PRECEDENCE);
    return () -> Linux.nice(usual - Linux.niceness());
  }

  /** Java's own priorities do nothing on Linux, and only there is niceness a thread's own. */
  private static void giveWay() {
    if (Linux.isHere()) {
      Linux.nice(NICENESS);
    }
  }
}
