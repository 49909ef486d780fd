package io.ringstream.simulation;

import com.google.common.base.Throwables;
import java.util.Collection;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** Runs a range of seeds on all cores. It is also the program behind {@code bin/simulate}. */
final class Seeds {
  private final Census census = new Census();
  private final TreeMap<Long, AssertionError> failures = new TreeMap<>();

  /** The seeds from {@code first} to {@code last}, both included. */
  Seeds(long first, long last) {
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

  /** {@code SEED} tells the story of one run; {@code FIRST LAST} runs many and reports. */
  public static void main(String[] args) {
    if (args.length == 1) {
      System.out.println(Simulation.run(Long.parseLong(args[0]), System.out::println).census());
      return;
    }
    var seeds = new Seeds(Long.parseLong(args[0]), Long.parseLong(args[1]));

    System.out.printf(
        "%s%n%d of the seeds %s to %s failed.%n",
        seeds.census(), seeds.failures().size(), args[0], args[1]);
    System.exit(seeds.failures().isEmpty() ? 0 : 1);
  }

  Census census() {
    return census;
  }

  Collection<AssertionError> failures() {
    return failures.values();
  }

  private void run(long seed) {
    try {
      Census seen = Simulation.run(seed, null).census();
      synchronized (this) {
        census.add(seen);
      }
    } catch (AssertionError failure) {
      synchronized (this) {
        failures.put(seed, failure);
        System.out.printf(
            "%s%n  at %s%n%n",
            failure.getMessage(), Throwables.getRootCause(failure).getStackTrace()[0]);
      }
    }
  }
}
