package io.ringstream.simulation;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One run's time and chance, and its notes of what happened. */
final class World {
  static final long MILLI = 1_000;
  static final long SECOND = 1_000 * MILLI;

  /**
   * From this seed on, all clocks but one are right, so that a cluster of several can run policies.
   */
  private static final long FIRST_SEED_WITH_RIGHT_CLOCKS = 1_000_001;

  /** From this seed on, shards have no memory for producers, so retries are found on disk. */
  private static final long FIRST_SEED_THAT_SPILLS = 2_000_001;

  /** In a million seeds from this one, shards are added. */
  static final long FIRST_SEED_THAT_GROWS = 8_000_001;

  /** In a million seeds from this one, clients use views. */
  private static final long FIRST_SEED_WITH_VIEWS = 4_000_001;

  /** From this one of those to the next kind, clients also ask when groups grew. */
  private static final long FIRST_SEED_WITH_TIMES_IN_VIEWS = 4_250_001;

  /** In the rest of those, shards are added too. */
  private static final long FIRST_SEED_WITH_VIEWS_THAT_GROWS = 4_500_001;

  /** In a million seeds from this one, watches use views, patterns and neighbours. */
  private static final long FIRST_SEED_WITH_INDICATORS = 9_000_001;

  /** In the rest of those, there are watches on groups too, and clients ask when groups grew. */
  private static final long FIRST_SEED_WITH_GROUP_WATCHES = 9_500_001;

  /** In a million seeds from this one, jobs select names and hours, and each ends in a census. */
  static final long FIRST_SEED_WITH_SMALL_JOBS = 6_000_001;

  /** In a million seeds from this one, nodes have zones. */
  private static final long FIRST_SEED_WITH_ZONES = 7_000_001;

  /** In a million seeds from this one, batches are bodies that pass the ingest pipeline. */
  private static final long FIRST_SEED_WITH_GATEWAYS = 3_000_001;

  /** In a million seeds from this one, clusters are large. */
  private static final long FIRST_SEED_WITH_MANY_NODES = 32_000_001;

  /** In a million seeds from this one, ring messages are lost all the time. */
  static final long FIRST_SEED_WITH_TAKEOVERS = 12_000_001;

  /** So they are in these seeds with views, up to those that add shards. */
  private static final long FIRST_SEED_WITH_VIEWS_AND_TAKEOVERS = 4_400_001;

  private final long seed;
  private final SplittableRandom random;
  private final Consumer<String> narrator;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final EventCounts histogram = new EventCounts();
  private long nowMicros;
  private long scheduled;
  private long trace;
  private AssertionError violation;
  private Consumer<EventCounts.Event> watcher = _ -> {};

  private record Event(long atMicros, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return atMicros != other.atMicros
          ? Long.compare(atMicros, other.atMicros)
          : Long.compare(order, other.order);
    }
  }

  /** {@code narrator} is null if nobody listens. */
  World(long seed, Consumer<String> narrator) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.narrator = narrator;
  }

  boolean hasMostClocksRight() {
    return seed >= FIRST_SEED_WITH_RIGHT_CLOCKS;
  }

  boolean spillsEveryProducer() {
    return seed >= FIRST_SEED_THAT_SPILLS;
  }

  boolean addsShards() {
    return (seed >= FIRST_SEED_THAT_GROWS && seed < FIRST_SEED_THAT_GROWS + 1_000_000)
        || (hasViews() && seed >= FIRST_SEED_WITH_VIEWS_THAT_GROWS);
  }

  static boolean hasViews(long seed) {
    return seed >= FIRST_SEED_WITH_VIEWS && seed < FIRST_SEED_WITH_VIEWS + 1_000_000;
  }

  boolean hasViews() {
    return hasViews(seed);
  }

  static boolean hasIndicators(long seed) {
    return seed >= FIRST_SEED_WITH_INDICATORS && seed < FIRST_SEED_WITH_INDICATORS + 1_000_000;
  }

  boolean hasIndicators() {
    return hasIndicators(seed);
  }

  boolean hasTakeovers() {
    return (seed >= FIRST_SEED_WITH_TAKEOVERS && seed < FIRST_SEED_WITH_TAKEOVERS + 1_000_000)
        || (seed >= FIRST_SEED_WITH_VIEWS_AND_TAKEOVERS && seed < FIRST_SEED_WITH_VIEWS_THAT_GROWS);
  }

  boolean hasGroupWatches() {
    return hasIndicators() && seed >= FIRST_SEED_WITH_GROUP_WATCHES;
  }

  boolean asksAboutTimes() {
    return hasGroupWatches()
        || (hasViews()
            && seed >= FIRST_SEED_WITH_TIMES_IN_VIEWS
            && seed < FIRST_SEED_WITH_VIEWS_AND_TAKEOVERS);
  }

  boolean hasSmallJobs() {
    return seed >= FIRST_SEED_WITH_SMALL_JOBS && seed < FIRST_SEED_WITH_SMALL_JOBS + 1_000_000;
  }

  boolean hasZones() {
    return seed >= FIRST_SEED_WITH_ZONES && seed < FIRST_SEED_WITH_ZONES + 1_000_000;
  }

  boolean hasManyNodes() {
    return seed >= FIRST_SEED_WITH_MANY_NODES && seed < FIRST_SEED_WITH_MANY_NODES + 1_000_000;
  }

  boolean hasGateways() {
    return seed >= FIRST_SEED_WITH_GATEWAYS && seed < FIRST_SEED_WITH_GATEWAYS + 1_000_000;
  }

  long nowMicros() {
    return nowMicros;
  }

  void after(long micros, Runnable action) {
    events.add(new Event(nowMicros + micros, scheduled++, action));
  }

  /** Does {@code action} at random times, {@code meanMicros} apart, while {@code wanted}. */
  void repeat(long meanMicros, BooleanSupplier wanted, Runnable action) {
    after(
        around(meanMicros),
        () -> {
          if (wanted.getAsBoolean()) {
            action.run();
            repeat(meanMicros, wanted, action);
          }
        });
  }

  /** False if the time passed first. */
  boolean runUntil(BooleanSupplier done, long micros) {
    long deadline = nowMicros + micros;
    while (!done.getAsBoolean()) {
      if (events.isEmpty() || events.element().atMicros() > deadline) {
        nowMicros = deadline;
        return false;
      }
      Event next = events.remove();
      nowMicros = next.atMicros();
      next.action().run();
      if (violation != null) {
        throw violation;
      }
    }
    return true;
  }

  void runFor(long micros) {
    runUntil(() -> false, micros);
  }

  /** Ends the run, even from inside a future's callback, where a throw would be swallowed. */
  void violated(String what, Throwable cause) {
    if (violation == null) {
      violation = new AssertionError(what, cause);
    }
  }

  /** Adds to the trace, by which two runs of one seed are compared. */
  void note(long mark, Supplier<String> words) {
    trace = Long.rotateLeft(trace * 0x9E3779B97F4A7C15L + nowMicros, 23) ^ mark;
    if (narrator != null) {
      narrator.accept("%10.4f %s".formatted(nowMicros / (double) SECOND, words.get()));
    }
  }

  void happened(EventCounts.Event event, Object where) {
    histogram.count(event);
    watcher.accept(event);
    note(event.ordinal(), () -> event + " " + where);
  }

  void watch(Consumer<EventCounts.Event> listener) {
    watcher = listener;
  }

  long trace() {
    return trace;
  }

  EventCounts histogram() {
    return histogram;
  }

  SplittableRandom split() {
    return random.split();
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  /** Both ends included. */
  int between(long lowest, long highest) {
    return Math.toIntExact(random.nextLong(lowest, highest + 1));
  }

  /** Mostly less than the mean, and now and then several times as much. */
  long around(long mean) {
    return (long) (-mean * StrictMath.log(1 - random.nextDouble()));
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
