package io.ringstream.simulation;

import com.google.common.base.Throwables;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs a range of seeds on all cores. It is also the program behind {@code bin/simulate}. */
final class Seeds {
  private static final int ENOUGH_FOR_EVERY_EVENT = 500;
  private static final int ENOUGH_FOR_VIEWS = 50;
  private static final int ENOUGH_SWITCHES = 200;

  private final LongFunction<EventCounts> simulation;
  private final EventCounts histogram = new EventCounts();
  private final TreeMap<Long, AssertionError> failures = new TreeMap<>();

  /** The seeds from {@code first} to {@code last}, both included. */
  Seeds(long first, long last) {
    this(first, last, seed -> Simulation.run(seed, null).histogram());
  }

  Seeds(long first, long last, LongFunction<EventCounts> simulation) {
    this.simulation = simulation;
    var next = new AtomicLong(first);
    int cores = Runtime.getRuntime().availableProcessors();
    try (ExecutorService threads = Executors.newFixedThreadPool(cores)) {
      for (int core = 0; core < cores; core++) {
        threads.execute(
            () ->
                LongStream.generate(next::getAndIncrement)
                    .takeWhile(seed -> seed <= last)
                    .forEach(this::run));
      }
    }
  }

  /** {@code SEED} tells the story of one run; each {@code FIRST LAST} runs many and reports. */
  public static void main(String[] args) {
    if (args.length == 1) {
      Simulation.Outcome outcome = Simulation.run(Long.parseLong(args[0]), System.out::println);
      System.out.printf(
          "%s%nAll promises were kept. The trace is %016x.%n",
          outcome.histogram(), outcome.trace());
      return;
    }
    boolean passed = true;
    for (int pair = 0; pair < args.length; pair += 2) {
      passed &= runAndReport(Long.parseLong(args[pair]), Long.parseLong(args[pair + 1]));
    }
    System.exit(passed ? 0 : 1);
  }

  private static boolean runAndReport(long first, long last) {
    var seeds = new Seeds(first, last);

    System.out.printf(
        "%s%n%d of the seeds %s to %s failed.%n",
        seeds.histogram(), seeds.failures().size(), first, last);
    List<EventCounts.Event> untested =
        World.hasViews(first)
            ? seeds.histogram().neverSeenOfViews()
            : seeds.histogram().neverSeen();
    boolean toothless =
        last - first >= (World.hasViews(first) ? ENOUGH_FOR_VIEWS : ENOUGH_FOR_EVERY_EVENT)
            && !untested.isEmpty();
    if (toothless) {
      System.out.println("These never happened, so they went untested: " + untested);
    }
    boolean passesTooMany = seeds.passesTooManyWatches();
    if (passesTooMany) {
      System.out.println("Over a fortieth of the switches did not wait for a watch on groups.");
    }
    return seeds.failures().isEmpty() && !toothless && !passesTooMany;
  }

  /**
   * A fault may make a job pass such a watch, which then owes no alert. About one job in a thousand
   * does, and one in sixteen would if none waited.
   */
  private boolean passesTooManyWatches() {
    long passed = histogram.of(EventCounts.Event.GROUP_WATCH_PASSED);
    long switches = passed + histogram.of(EventCounts.Event.GROUP_WATCH_AT_SWITCH);
    return switches >= ENOUGH_SWITCHES && passed * 40 > switches;
  }

  EventCounts histogram() {
    return histogram;
  }

  Collection<AssertionError> failures() {
    return failures.values();
  }

  private void run(long seed) {
    try {
      EventCounts seen = simulation.apply(seed);
      synchronized (this) {
        histogram.add(seen);
      }
    } catch (AssertionError failure) {
      synchronized (this) {
        failures.put(seed, failure);
        System.out.printf(
            "%s%n  at %s%n%n",
            failure.getMessage(),
            Stream.of(Throwables.getRootCause(failure).getStackTrace()).findFirst().orElse(null));
      }
    }
  }
}
