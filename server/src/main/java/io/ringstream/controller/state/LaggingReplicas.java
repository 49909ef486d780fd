package io.ringstream.controller.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/** The replicas without which each shard acknowledges links, as its leader last reported them. */
public final class LaggingReplicas {
  /** A leader repeats its report at this interval for as long as a replica lags. */
  public static final long REPEAT_MILLIS = 500;

  /** So the last word of a deposed leader does not stand for ever. */
  private static final long FORGET_MILLIS = 10 * REPEAT_MILLIS;

  private final LongSupplier clock;
  private final Map<Integer, Reported> byShard = new HashMap<>();

  private record Reported(List<Integer> nodes, List<Integer> incomplete, long atMillis) {}

  LaggingReplicas(LongSupplier clock) {
    this.clock = clock;
  }

  public void note(int shard, List<Integer> nodes, List<Integer> incomplete) {
    byShard.put(shard, new Reported(nodes, incomplete, clock.getAsLong()));
  }

  public List<Integer> of(int shard) {
    return recent(shard).map(Reported::nodes).orElse(List.of());
  }

  /** Whether that replica lags, or has yet to fetch what it missed meanwhile. */
  boolean lacksLinks(int shard, int node) {
    return recent(shard)
        .filter(last -> last.nodes().contains(node) || last.incomplete().contains(node))
        .isPresent();
  }

  private Optional<Reported> recent(int shard) {
    return Optional.ofNullable(byShard.get(shard))
        .filter(last -> clock.getAsLong() - last.atMillis() <= FORGET_MILLIS);
  }
}
