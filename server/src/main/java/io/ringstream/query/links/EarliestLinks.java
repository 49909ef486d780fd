package io.ringstream.query.links;

import static java.util.Comparator.comparingLong;

import io.ringstream.model.HeapSize;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The links that a {@link FloodSearch} has read, thinned to their minimum spanning forest by time.
 * That forest has the same groups as all those links at every time, and needs memory only for each
 * entity, however many links there are.
 */
final class EarliestLinks {
  static final long NEVER = Long.MAX_VALUE;
  static final long ALWAYS = Long.MIN_VALUE;
  static final int EDGE_BYTES = 40;

  /** An entity's node and its edge in the forest, beyond its name's entry in a map. */
  private static final long NODE_BYTES = 80;

  private final Map<String, Node> nodes = new LinkedHashMap<>();
  private List<Edge> edges = new ArrayList<>();
  private int forestEdges;
  private long bytes;

  /** An entity. */
  static final class Node {
    final String name;

    /** All its links before this time have been added, and the forest still stands for them. */
    long knownBefore = ALWAYS;

    /** The request that is reading its links, if any. Until that ends, none of them is known. */
    @Nullable Object reader;

    boolean wasRead;
    private Node parent = this;
    private @Nullable Edge firstEdge;

    private Node(String name) {
      this.name = name;
    }

    private Node root() {
      Node node = this;
      while (node.parent != node) {
        node.parent = node.parent.parent;
        node = node.parent;
      }
      return node;
    }
  }

  /** A stored link. In the forest, it is in a list of edges at each of its ends. */
  static final class Edge {
    final long millis;
    final long address;
    private final Node one;
    private final Node other;
    private @Nullable Edge nextAtOne;
    private @Nullable Edge nextAtOther;

    Edge(Node one, Node other, long millis, long address) {
      this.one = one;
      this.other = other;
      this.millis = millis;
      this.address = address;
    }
  }

  /**
   * An entity that the start is connected to.
   *
   * @param since the earliest time by which the known links join them
   * @param by the last link of such a chain, which comes from {@code from}; null for the start
   */
  record Reached(Node node, long since, @Nullable Edge by, @Nullable Reached from, int order) {}

  static long bytesOf(Node node) {
    return NODE_BYTES + HeapSize.of(node.name);
  }

  Node node(String name) {
    Node node = nodes.get(name);
    if (node == null) {
      node = new Node(name);
      nodes.put(name, node);
      bytes += bytesOf(node);
    }
    return node;
  }

  Collection<Node> nodes() {
    return nodes.values();
  }

  void add(Edge edge) {
    edges.add(edge);
  }

  int addedSinceThinning() {
    return edges.size() - forestEdges;
  }

  long bytesOfNodes() {
    return bytes;
  }

  /** Kruskal's algorithm. */
  void thin() {
    for (Node node : nodes.values()) {
      node.parent = node;
      node.firstEdge = null;
    }
    edges.sort(comparingLong(edge -> edge.millis));
    var forest = new ArrayList<Edge>();
    for (Edge edge : edges) {
      Node one = edge.one.root();
      Node other = edge.other.root();
      if (one != other) {
        other.parent = one;
        edge.nextAtOne = edge.one.firstEdge;
        edge.nextAtOther = edge.other.firstEdge;
        edge.one.firstEdge = edge;
        edge.other.firstEdge = edge;
        forest.add(edge);
      }
    }
    edges = forest;
    forestEdges = forest.size();
  }

  /**
   * Prim's algorithm: the start, and then all that the forest joins to it, in the order of {@link
   * Reached#since}. It always takes the earliest link that leaves what it has. Call {@link #thin}
   * first.
   */
  List<Reached> spread(Node start) {
    var all = new ArrayList<Reached>();
    var rim =
        new PriorityQueue<>(
            comparingLong((Reached it) -> it.by() == null ? ALWAYS : it.by().millis)
                .thenComparingInt(Reached::order));
    rim.add(new Reached(start, ALWAYS, null, null, 0));
    int order = 0;
    while (!rim.isEmpty()) {
      Reached next = rim.remove();
      all.add(next);
      for (Edge edge = next.node().firstEdge; edge != null; ) {
        boolean isOne = edge.one == next.node();
        if (edge != next.by()) {
          long since = Math.max(next.since(), edge.millis);
          rim.add(new Reached(isOne ? edge.other : edge.one, since, edge, next, ++order));
        }
        edge = isOne ? edge.nextAtOne : edge.nextAtOther;
      }
    }
    return all;
  }

  /** Forgets all other entities. One that loses a link is no longer known from that link's time. */
  void keepOnly(Set<Node> kept) {
    edges.removeIf(
        edge -> {
          boolean isLost = !kept.contains(edge.one) || !kept.contains(edge.other);
          if (isLost) {
            edge.one.knownBefore = Math.min(edge.one.knownBefore, edge.millis);
            edge.other.knownBefore = Math.min(edge.other.knownBefore, edge.millis);
          }
          return isLost;
        });
    nodes.values().retainAll(kept);
    bytes = nodes.values().stream().mapToLong(EarliestLinks::bytesOf).sum();
    thin();
  }
}
