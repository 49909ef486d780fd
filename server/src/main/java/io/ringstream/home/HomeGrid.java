package io.ringstream.home;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;

/**
 * Arranges the homes in rows and columns. A letter goes along its sender's row to the <i>relay</i>
 * in its home's column, and then down that column. A node thereby talks to twice the square root of
 * the homes, instead of to all.
 */
public final class HomeGrid {
  private final int[] nodes;
  private final int columns;

  public HomeGrid(HomeRoutes routes) {
    this.nodes = routes.nodes();
    this.columns = (int) Math.round(Math.sqrt(nodes.length));
  }

  public int columns() {
    return columns;
  }

  public int homes() {
    return nodes.length;
  }

  /** The last one may be incomplete. */
  List<List<Integer>> rows() {
    return Lists.partition(Ints.asList(nodes), columns);
  }

  /** The complete row along which that node sends. */
  public List<Integer> rowAround(int node) {
    return rows().get(rowOf(node));
  }

  /** A node that is no home, or is in an incomplete last row, sends along some complete row. */
  int rowOf(int node) {
    int place = Arrays.binarySearch(nodes, node);
    int rows = nodes.length / columns;
    return place >= 0 && place / columns < rows ? place / columns : node % rows;
  }

  int relay(int sender, int home) {
    return nodes[rowOf(sender) * columns + Arrays.binarySearch(nodes, home) % columns];
  }
}
