package io.ringstream.harness.recorder;

import java.time.Duration;

/**
 * How links are offered. The schedule is fixed beforehand, so a cluster that falls behind cannot
 * slow its own test: the delay is counted from when each batch was due.
 *
 * @param connections how many the producers keep open and take in turn; 0 for as few as will do
 * @param maxDelay batches that could not even be tried for this long are left out
 * @param probed whether a fresh question follows some of the acknowledgements
 */
public record Pace(long linksPerSecond, int connections, Duration maxDelay, boolean probed) {

  public static Pace of(long linksPerSecond) {
    return new Pace(linksPerSecond, 0, Duration.ofDays(1), true);
  }

  /** Faster than any cluster, which must therefore push back. */
  public static Pace flood() {
    return of(1_000_000_000);
  }

  public Pace onConnections(int count) {
    return new Pace(linksPerSecond, count, maxDelay, probed);
  }

  public Pace sheddingAfter(Duration delay) {
    return new Pace(linksPerSecond, connections, delay, probed);
  }

  public Pace withoutProbes() {
    return new Pace(linksPerSecond, connections, maxDelay, false);
  }
}
