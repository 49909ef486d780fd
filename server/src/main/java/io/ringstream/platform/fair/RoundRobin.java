package io.ringstream.platform.fair;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Schedules senders in round-robin order. A newcomer goes before those that have had a turn and
 * still have more waiting: at the back, a sender with one batch would time out behind a few floods,
 * and start there again.
 */
final class RoundRobin<V> {
  /** This limit keeps a stream of newcomers from starving the others. */
  private static final int MAX_NEWCOMERS_IN_A_ROW = 3;

  private final SequencedMap<String, V> newcomers = new LinkedHashMap<>();
  private final SequencedMap<String, V> regulars = new LinkedHashMap<>();
  private int newcomersInARow;

  boolean isEmpty() {
    return newcomers.isEmpty() && regulars.isEmpty();
  }

  int size() {
    return newcomers.size() + regulars.size();
  }

  Optional<V> find(String name) {
    return Optional.ofNullable(regulars.getOrDefault(name, newcomers.get(name)));
  }

  V findOrAdd(String name, Supplier<V> fresh) {
    return find(name).orElseGet(() -> newcomers.computeIfAbsent(name, _ -> fresh.get()));
  }

  /** Returns the next in turn, and moves it to the back. The queue must not be empty. */
  V next() {
    boolean newcomer =
        regulars.isEmpty() || (!newcomers.isEmpty() && newcomersInARow < MAX_NEWCOMERS_IN_A_ROW);
    newcomersInARow = newcomer && !regulars.isEmpty() ? newcomersInARow + 1 : 0;
    Map.Entry<String, V> turn = (newcomer ? newcomers : regulars).pollFirstEntry();
    regulars.putLast(turn.getKey(), turn.getValue());
    return turn.getValue();
  }

  void remove(String name) {
    newcomers.remove(name);
    regulars.remove(name);
  }

  Stream<V> all() {
    return Stream.concat(newcomers.values().stream(), regulars.values().stream());
  }
}
