package io.ringstream.simulation;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The requests and bytes that each node sent or received, by the kind of request. */
final class Traffic implements Network.Meter {
  // What each end paid on virtual machines: see journal/many-nodes.md.
  private static final double SECONDS_PER_REQUEST = 0.45e-3;
  private static final double SECONDS_PER_BYTE = 5e-9;

  private static final int BUSIEST_NODES = 4;
  private static final int KINDS = 10;

  private final List<NodeTraffic> nodes;

  private record Count(long requests, long bytes) {
    Count plus(Count other) {
      return new Count(requests + other.requests, bytes + other.bytes);
    }

    double cpuSeconds() {
      return requests * SECONDS_PER_REQUEST + bytes * SECONDS_PER_BYTE;
    }

    void print(String name, double seconds, long links) {
      System.out.printf(
          "  %-28s %9d requests %9.1f/s %11.1f KB/s %7.3f cores",
          name, requests, requests / seconds, bytes / seconds / 1e3, cpuSeconds() / seconds);
      if (links > 0) {
        System.out.printf(
            " %10.1f requests/million links %8.3f bytes/link",
            requests * 1e6 / links, bytes / (double) links);
      }
      System.out.println();
    }
  }

  private record NodeTraffic(int id, Map<Class<?>, Count> kinds) {
    Count total() {
      return kinds.values().stream().reduce(new Count(0, 0), Count::plus);
    }

    void print(String rank, double seconds, long links) {
      total().print(rank + ": node " + id, seconds, links);
      kinds.entrySet().stream()
          .sorted(Comparator.comparingDouble(kind -> -kind.getValue().cpuSeconds()))
          .limit(KINDS)
          .forEach(
              kind -> kind.getValue().print("  " + kind.getKey().getSimpleName(), seconds, links));
    }
  }

  Traffic(int nodeCount) {
    nodes =
        IntStream.range(0, nodeCount).mapToObj(id -> new NodeTraffic(id, new HashMap<>())).toList();
  }

  @Override
  public void add(int from, int to, Class<?> kind, int requests, int bytes) {
    var count = new Count(requests, bytes);
    nodes.get(from).kinds().merge(kind, count, Count::plus);
    nodes.get(to).kinds().merge(kind, count, Count::plus);
  }

  /**
   * {@code links} are those of the whole cluster. The nodes with {@code roles} are always shown.
   */
  void print(double seconds, long links, Map<String, Integer> roles) {
    new TreeMap<>(roles).forEach((role, node) -> nodes.get(node).print(role, seconds, links));
    List<NodeTraffic> ranked =
        nodes.stream()
            .sorted(Comparator.comparingDouble(node -> -node.total().cpuSeconds()))
            .toList();
    for (int rank = 0; rank < Math.min(BUSIEST_NODES, ranked.size()); rank++) {
      ranked.get(rank).print("rank " + (rank + 1), seconds, links);
    }
    ranked.get(ranked.size() / 2).print("median", seconds, links);
  }
}
