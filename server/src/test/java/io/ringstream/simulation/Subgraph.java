package io.ringstream.simulation;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import io.ringstream.model.search.NameOrder;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The links that one question considers, and the plainest answers about them. */
public final class Subgraph {
  private final List<Link> links;
  private final Map<String, Map<String, Answer.Neighbor>> neighbors = new TreeMap<>();

  public Subgraph(List<Link> links) {
    this.links = links;
    for (Link link : links) {
      count(link.src(), link.dst(), link);
      if (!link.src().equals(link.dst())) {
        count(link.dst(), link.src(), link);
      }
    }
  }

  List<Link> links() {
    return links;
  }

  /** In order. */
  Set<String> entities() {
    return neighbors.keySet();
  }

  /** In the order of their names. */
  public Map<String, Answer.Neighbor> neighborsOf(String entity) {
    return neighbors.getOrDefault(entity, Map.of());
  }

  /** The fewest hops to each entity, never going on from one with too many neighbours. */
  public Map<String, Integer> hopsFrom(String start, int maxDegree) {
    var hops = new HashMap<>(Map.of(start, 0));
    for (var queue = new ArrayDeque<>(List.of(start)); !queue.isEmpty(); ) {
      String at = queue.remove();
      if (at.equals(start) || neighborsOf(at).size() <= maxDegree) {
        for (String next : neighborsOf(at).keySet()) {
          if (hops.putIfAbsent(next, hops.get(at) + 1) == null) {
            queue.add(next);
          }
        }
      }
    }
    return hops;
  }

  private void count(String entity, String neighbor, Link link) {
    neighbors
        .computeIfAbsent(entity, _ -> new TreeMap<>(NameOrder::compare))
        .merge(
            neighbor,
            new Answer.Neighbor(neighbor, 1, link.time(), link.time()),
            (all, one) ->
                new Answer.Neighbor(
                    neighbor,
                    all.links() + 1,
                    one.first().isBefore(all.first()) ? one.first() : all.first(),
                    one.last().isAfter(all.last()) ? one.last() : all.last()));
  }
}
