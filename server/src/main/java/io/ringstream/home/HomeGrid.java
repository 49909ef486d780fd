package io.ringstream.home;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.ringstream.metadata.HomeAssignment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Arranges the homes in rows and columns. A letter goes along its sender's row to the <i>relay</i>
 * in its home's column, and then down that column. A node thereby talks to twice the square root of
 * the homes, instead of to all.
 */
public final class HomeGrid {
  private final int[] nodes;
  private final int columns;

  public HomeGrid(HomeAssignment homes) {
    this.nodes =
        homes.hosts().stream().mapToInt(HomeAssignment.Host::node).sorted().distinct().toArray();
    this.columns = (int) Math.round(Math.sqrt(nodes.length));
  }

  public int columns() {
    return columns;
  }

  /** Takes the node of each of a round's windows, and returns a route for each such node. */
  public Map<Integer, GridRoute> routes(long round, boolean bindsTwice, List<Integer> feeders) {
    Multiset<Integer> windows = HashMultiset.create(feeders);
    Multiset<Integer> rows =
        HashMultiset.create(windows.elementSet().stream().map(this::rowOf).toList());
    return Maps.toMap(
        windows.elementSet(),
        node ->
            new GridRoute(round, bindsTwice ? 3 : 2, windows.count(node), rows.count(rowOf(node))));
  }

  /** The node that hands out the windows of that feeder's row. A row's nodes take turns. */
  public int rowLeader(int feeder, long round) {
    return nodes[rowOf(feeder) * columns + (int) (round % columns)];
  }

  /** A node that is no home, or is in an incomplete last row, sends along some complete row. */
  private int rowOf(int node) {
    int place = Arrays.binarySearch(nodes, node);
    int rows = nodes.length / columns;
    return place >= 0 && place / columns < rows ? place / columns : node % rows;
  }

  int relay(int sender, int home) {
    return nodes[rowOf(sender) * columns + Arrays.binarySearch(nodes, home) % columns];
  }
}
