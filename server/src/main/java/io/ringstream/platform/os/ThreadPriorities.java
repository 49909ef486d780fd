package io.ringstream.platform.os;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Stream;

/**
 * Sets the scheduling priorities of a node's threads. A node has one core, and the kernel would
 * share it evenly between taking on new work and finishing what has been promised.
 */
public final class ThreadPriorities {
  /** Whether the system lets this process run on only one core. */
  public static final boolean SHARE_ONE_CORE = LinuxSyscalls.isHere() && hasOneCore();

  /** A thread of low priority gets a third of the time of any other that wants the core. */
  private static final int NICENESS = 5;

  /**
   * A thread of high priority gets three times as much. More would lengthen a cold start; see
   * journal/busiest-node.md.
   */
  private static final int HIGH_PRIORITY = -5;

  /** A boosted thread gets nine times as much of the core as any other. */
  private static final int PRIORITY_BOOST = -10;

  // A thread that preempts is sure of the budget in each period, and may use the others' too.
  private static final long DEADLINE_BUDGET_NANOS = 3_000_000;
  private static final long DEADLINE_PERIOD_NANOS = 20_000_000;

  private static final int USUAL_NICENESS = LinuxSyscalls.isHere() ? LinuxSyscalls.niceness() : 0;

  private ThreadPriorities() {}

  /**
   * Creates threads of low priority. All have the same, because a cut must read links faster than
   * the parser adds them.
   */
  public static ThreadFactory low(Thread.Builder builder) {
    return work ->
        builder.unstarted(
            () -> {
              giveWay();
              takeLongerTurns();
              work.run();
            });
  }

  /**
   * Creates threads of high priority, if the system allows, for the work that every round waits
   * for. All have the same, because the ring is no faster than the slowest of them.
   */
  public static ThreadFactory high(Thread.Builder builder) {
    return work ->
        builder.unstarted(
            () -> {
              raise(HIGH_PRIORITY);
              work.run();
            });
  }

  /**
   * Raises the calling thread's priority, if the system allows, until it runs the returned action.
   */
  public static Runnable goFirst() {
    return raise(PRIORITY_BOOST);
  }

  /**
   * On one core, boosts the calling thread for good, so that rounds and acknowledgements queue less
   * behind other work. A node must have started first. Until the controller has a leader, these
   * threads turn away a storm of retries, and would starve the election that ends it. See
   * journal/stops-of-a-letter.md.
   */
  public static void stayFirst() {
    if (SHARE_ONE_CORE) {
      raise(USUAL_NICENESS + PRIORITY_BOOST - LinuxSyscalls.niceness());
    }
  }

  /**
   * Lets the calling thread take the core from any ordinary one at once, or ends that. However
   * little another thread weighs, Linux would otherwise give it turns of some milliseconds. The
   * kernel still leaves the others part of each period, so the JVM cannot spin for long on one of
   * them. It needs {@code CAP_SYS_NICE} and a machine of one core, and does nothing without.
   */
  public static void preempt(boolean preempts) {
    if (preempts) {
      LinuxSyscalls.scheduleByDeadline(DEADLINE_BUDGET_NANOS, DEADLINE_PERIOD_NANOS);
    } else {
      LinuxSyscalls.keepPrivilegeToItself();
    }
  }

  /**
   * On one core, gives up a high priority for good. The calling thread still goes before the
   * parser, which adds to its work, but no longer holds up a round.
   */
  public static void stepBack() {
    if (SHARE_ONE_CORE) {
      LinuxSyscalls.nice(USUAL_NICENESS - LinuxSyscalls.niceness());
      takeLongerTurns();
    }
  }

  /**
   * On one core, stops the calling thread from preempting others when it wakes. Any other thread
   * must preempt, or each step of a round would wait up to a tick of the kernel for work that can
   * wait. See journal/waking-at-once.md.
   */
  private static void takeLongerTurns() {
    if (SHARE_ONE_CORE) {
      LinuxSyscalls.scheduleAsBatch();
    }
  }

  private static boolean hasOneCore() {
    try (Stream<String> status = Files.lines(Path.of("/proc/self/status"))) {
      return status.anyMatch(line -> line.matches("Cpus_allowed_list:\\s*\\d+"));
    } catch (IOException notMounted) {
      return false;
    }
  }

  private static Runnable raise(int niceness) {
    if (!LinuxSyscalls.isHere()) {
      return () -> {};
    }
    int usual = LinuxSyscalls.niceness();
    LinuxSyscalls.keepPrivilegeToItself();
    LinuxSyscalls.nice(niceness);
    return () -> LinuxSyscalls.nice(usual - LinuxSyscalls.niceness());
  }

  /** Java's own priorities do nothing on Linux, and only there is niceness a thread's own. */
  private static void giveWay() {
    if (LinuxSyscalls.isHere()) {
      LinuxSyscalls.nice(NICENESS);
    }
  }
}
