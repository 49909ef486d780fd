package io.ringstream.home;

import io.ringstream.forest.DirectoryPartitioner;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Divides names among the nodes that are homes or standbys. It numbers those nodes from 0. */
final class HomeRouter {
  private final DirectoryPartitioner partitioning;
  private final int[] nodes;
  private final int[] homeOfPartition;

  /** Negative for a partition that has none. */
  private final int[] standbyOfPartition;

  HomeRouter(HomeRoutes routes) {
    this.partitioning = new DirectoryPartitioner(routes.homes().length);
    this.nodes = routes.nodes();
    this.homeOfPartition = numbersOf(routes.homes());
    this.standbyOfPartition = numbersOf(routes.standbys());
  }

  int homes() {
    return nodes.length;
  }

  int node(int home) {
    return nodes[home];
  }

  /** Returns, for each home, those of {@code places} whose fingerprints belong to it. */
  int[][] byHome(long[] fingerprints, int[] places) {
    int[] counts = new int[nodes.length];
    for (int place : places) {
      counts[homeOf(fingerprints[2 * place + 1])]++;
    }
    int[][] byHome = new int[nodes.length][];
    Arrays.setAll(byHome, home -> new int[counts[home]]);
    Arrays.fill(counts, 0);
    for (int place : places) {
      int home = homeOf(fingerprints[2 * place + 1]);
      byHome[home][counts[home]++] = place;
    }
    return byHome;
  }

  /** The fingerprints at those places, two longs each. */
  static long[] select(long[] fingerprints, int[] places) {
    long[] some = new long[2 * places.length];
    Arrays.setAll(some, i -> fingerprints[2 * places[i / 2] + i % 2]);
    return some;
  }

  int homeOf(long low) {
    return homeOfPartition[partitioning.ofLabel(low)];
  }

  /** Negative if there is none. */
  int standbyOf(long low) {
    return standbyOfPartition[partitioning.ofLabel(low)];
  }

  private int[] numbersOf(int[] some) {
    return IntStream.of(some).map(node -> Arrays.binarySearch(nodes, node)).toArray();
  }
}
