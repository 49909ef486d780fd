package io.ringstream.net;

import io.ringstream.kernel.Linux;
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
    if (Linux.isHere()) {
      Linux.nice(NICENESS);
    }
  }
}
