package io.ringstream.harness.oracle;

import io.ringstream.harness.history.LinkScope;
import io.ringstream.harness.workload.Batch;
import io.ringstream.harness.workload.Rule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Every link that no cut has dropped, muted ones too, in a linked list for each entity. */
final class StoredLinks {
  private static final int NONE = -1;

  /** Each link has two ends, numbered twice its row and one more. */
  private final int[] lastEnd;

  private int[] earlierEnd = new int[2];
  private Batch rows = Batch.ofSize(1);
  private final BitSet muted = new BitSet();
  private int size;

  StoredLinks(int entities) {
    lastEnd = new int[entities];
    clear();
  }

  void clear() {
    Arrays.fill(lastEnd, NONE);
    size = 0;
  }

  /** {@code tags} replace the link's own. */
  void add(Batch batch, int row, int tags, boolean isMuted) {
    if (size == rows.size()) {
      int room = 2 * size;
      rows =
          new Batch(
              Arrays.copyOf(rows.src(), room),
              Arrays.copyOf(rows.dst(), room),
              Arrays.copyOf(rows.millis(), room),
              Arrays.copyOf(rows.sensor(), room),
              Arrays.copyOf(rows.tags(), room));
      earlierEnd = Arrays.copyOf(earlierEnd, 2 * room);
    }
    rows.src()[size] = batch.src()[row];
    rows.dst()[size] = batch.dst()[row];
    rows.millis()[size] = batch.millis()[row];
    rows.sensor()[size] = batch.sensor()[row];
    rows.tags()[size] = tags;
    muted.set(size, isMuted);
    list(2 * size, batch.src()[row]);
    if (batch.src()[row] != batch.dst()[row]) {
      list(2 * size + 1, batch.dst()[row]);
    }
    size++;
  }

  /** The columns that the rows given out are in. */
  Batch rows() {
    return rows;
  }

  View view(LinkScope.Where where, boolean withMuted) {
    return new View(where.rule().test(), withMuted);
  }

  private void list(int end, int entity) {
    earlierEnd[end] = lastEnd[entity];
    lastEnd[entity] = end;
  }

  /** The links that pass a filter. */
  final class View {
    private final Rule.Test where;
    private final boolean withMuted;

    private View(Rule.Test where, boolean withMuted) {
      this.where = where;
      this.withMuted = withMuted;
    }

    /** None for a negative number, which stands for a name that the workload does not have. */
    IntStream rowsOf(int entity) {
      return IntStream.iterate(
              entity < 0 ? NONE : lastEnd[entity], end -> end != NONE, end -> earlierEnd[end])
          .map(end -> end / 2)
          .filter(row -> withMuted || !muted.get(row))
          .filter(row -> where.matches(rows, row, rows.tags()[row]));
    }

    boolean has(int entity) {
      return rowsOf(entity).findAny().isPresent();
    }

    int otherEnd(int row, int entity) {
      return rows.src()[row] == entity ? rows.dst()[row] : rows.src()[row];
    }

    Set<Integer> neighborsOf(int entity) {
      var neighbors = new HashSet<Integer>();
      rowsOf(entity).forEach(row -> neighbors.add(otherEnd(row, entity)));
      return neighbors;
    }

    /** The fewest hops to each entity, never going on from one with too many neighbours. */
    Map<Integer, Integer> hopsFrom(int start, int maxHops, int maxDegree) {
      var hops = new HashMap<>(Map.of(start, 0));
      var queue = new ArrayList<>(List.of(start));
      for (int i = 0; i < queue.size(); i++) {
        int next = hops.getOrDefault(queue.get(i), 0) + 1;
        Set<Integer> neighbors = next > maxHops ? Set.of() : neighborsOf(queue.get(i));
        if (i == 0 || neighbors.size() <= maxDegree) {
          neighbors.stream().filter(one -> hops.putIfAbsent(one, next) == null).forEach(queue::add);
        }
      }
      return hops;
    }

    /** Whether a chain of at most so many links joins the two. It searches from both ends. */
    boolean areWithin(int a, int b, int links) {
      List<Set<Integer>> seen = List.of(new HashSet<>(Set.of(a)), new HashSet<>(Set.of(b)));
      List<List<Integer>> frontiers = Arrays.asList(List.of(a), List.of(b));
      for (int depth = 0; depth < links && a != b; depth++) {
        int side = frontiers.get(0).size() <= frontiers.get(1).size() ? 0 : 1;
        List<Integer> next =
            frontiers.get(side).stream()
                .flatMap(entity -> neighborsOf(entity).stream())
                .filter(seen.get(side)::add)
                .toList();
        if (next.isEmpty() || next.stream().anyMatch(seen.get(1 - side)::contains)) {
          return !next.isEmpty();
        }
        frontiers.set(side, next);
      }
      return a == b && links >= 0;
    }
  }
}
