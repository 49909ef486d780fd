package io.ringstream.home;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Chooses the way of a round's letters, in a cluster that is too large for each window to call each
 * home.
 *
 * <p>On the <i>grid</i> every node relays, so each takes part in 28 requests of an exchange among
 * 64. With <i>hubs</i>, one node gathers each row's letters and another hands them out to a row of
 * homes. Those take part in about 16 requests, and all others in two. But a hub carries the bytes
 * of its whole row, so large rounds use the grid.
 */
public final class RoundRouter {
  /** What is left of a node's delays after each round. */
  private static final double MEMORY = 0.98;

  /** Among equals, each node is to blame for about a hundredth of the rounds' time. */
  private static final double LAGGARD_FROM_SHARE = 0.08;

  private HomeGrid grid;

  /** For what share of its time a recent round waited for each node alone. */
  private final Map<Integer, Double> delays = new HashMap<>();

  public enum Way {
    /** As at feature level 2. */
    GRID_WITHOUT_PLAN,
    GRID,
    HUBS
  }

  /** See {@link GridRoute} and {@link RoundPlan}. */
  public record Steps(int common, boolean countsClaims, boolean sumsGrowths) {}

  /** Some of a round's feeders with their routes, and the node that hands out their windows. */
  public record Row(int leader, Map<Integer, GridRoute> routes) {}

  public RoundRouter(HomeGrid grid) {
    this.grid = grid;
  }

  /** Takes the grid of a new lineup. */
  public void follow(HomeGrid next) {
    grid = next;
  }

  public HomeGrid grid() {
    return grid;
  }

  /**
   * Divides a round's feeders into rows, and gives each its route.
   *
   * @param feeders the node of each window
   * @param isUnfit whether a node should be a hub only if no other can
   */
  public List<Row> route(
      long round, Way way, Steps steps, List<Integer> feeders, Predicate<Integer> isUnfit) {
    Multiset<Integer> windows = TreeMultiset.create(feeders);
    List<Integer> nodes = List.copyOf(windows.elementSet());
    Collection<List<Integer>> rows =
        way == Way.HUBS
            ? Lists.partition(nodes, Math.ceilDiv(nodes.size(), grid.columns()))
            : nodes.stream().collect(groupingBy(grid::rowOf, TreeMap::new, toList())).values();
    int[] receiving =
        grid.rows().stream().mapToInt(homes -> hubAmong(homes, round + 1, isUnfit)).toArray();
    int[] firstHomes = grid.rows().stream().mapToInt(List::getFirst).toArray();
    return rows.stream()
        .map(
            row -> {
              int leader =
                  hubAmong(way == Way.HUBS ? row : grid.rowAround(row.getFirst()), round, isUnfit);
              RoundPlan plan =
                  way == Way.GRID_WITHOUT_PLAN
                      ? null
                      : new RoundPlan(
                          feeders.size(),
                          row.stream().mapToInt(windows::count).sum(),
                          steps.countsClaims(),
                          steps.sumsGrowths(),
                          way == Way.HUBS
                              ? new RoundPlan.Hubs(leader, receiving, firstHomes)
                              : null);
              return new Row(
                  leader,
                  Maps.toMap(
                      row,
                      node ->
                          new GridRoute(
                              round, steps.common(), windows.count(node), row.size(), plan)));
            })
        .toList();
  }

  /** Takes the nodes for which a round's windows waited, each once. */
  public void roundEnded(Collection<Straggler> stragglers, long roundMillis) {
    delays.replaceAll((_, share) -> share * MEMORY);
    for (Straggler late : stragglers) {
      double share = Math.min(1, late.lateMillis() / (roundMillis + 1.0));
      delays.merge(late.node(), (1 - MEMORY) * share, Double::sum);
    }
  }

  /** The node that holds up round after round, if any. One long pause is not enough for that. */
  public Optional<Integer> laggard(Predicate<Integer> isCandidate) {
    return delays.entrySet().stream()
        .filter(delay -> delay.getValue() >= LAGGARD_FROM_SHARE && isCandidate.test(delay.getKey()))
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey);
  }

  /** The half that has held rounds up least takes turns, so that no node's other work starves. */
  private int hubAmong(List<Integer> nodes, long turn, Predicate<Integer> isUnfit) {
    List<Integer> fit = nodes.stream().filter(isUnfit.negate()).toList();
    List<Integer> best =
        (fit.isEmpty() ? nodes : fit)
            .stream().sorted(Comparator.comparing(node -> delays.getOrDefault(node, 0.0))).toList();
    return best.get((int) (turn % Math.ceilDiv(best.size(), 2)));
  }
}
