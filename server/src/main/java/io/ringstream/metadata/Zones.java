package io.ringstream.metadata;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which members can fail together, and the one rule by which all replicas are placed: a group takes
 * its next member from the zone of which it has fewest. A group is the nodes of one shard, journal
 * or partition, or of the controller.
 *
 * @param byNode a node that is absent shares a zone with no other
 */
public record Zones(Map<Integer, String> byNode) {
  public static final Zones NONE = new Zones(Map.of());

  /** One node takes the place of another. */
  public record Move(int from, int to) {
    public List<Integer> applyTo(List<Integer> group) {
      return group.stream().map(node -> node == from ? to : node).toList();
    }
  }

  public Zones {
    var named = new TreeMap<>(byNode);
    named.values().removeIf(String::isEmpty);
    byNode = Collections.unmodifiableMap(named);
  }

  /** The node's zone, or the empty string. */
  public String of(int node) {
    return byNode.getOrDefault(node, "");
  }

  /**
   * The candidate that should join the {@code staying} members of a group. The preference decides
   * only among those that spread it equally well, and its least wins.
   */
  public Optional<Integer> place(
      Collection<Integer> staying, Stream<Integer> candidates, Comparator<Integer> preference) {
    return candidates
        .filter(node -> !staying.contains(node))
        .min(
            Comparator.<Integer>comparingLong(node -> neighbours(node, staying))
                .thenComparing(preference));
  }

  /** Whether the move applies to the group, and leaves it spread at least as well. */
  public boolean allows(List<Integer> group, Move move) {
    return group.contains(move.from()) && !group.contains(move.to()) && gain(group, move) >= 0;
  }

  /** A move to one of the candidates that spreads the group better, if there is one. */
  public Optional<Move> spreadingMove(
      List<Integer> group, Stream<Integer> candidates, Comparator<Integer> preference) {
    return group.reversed().stream()
        .filter(node -> neighbours(node, group) > 0)
        .max(
            Comparator.<Integer>comparingLong(node -> neighbours(node, group))
                .thenComparing(preference))
        .flatMap(from -> place(group, candidates, preference).map(to -> new Move(from, to)))
        .filter(move -> gain(group, move) > 0);
  }

  /**
   * Spreads groups that hold nothing yet over those nodes, as evenly as the zones allow. Each keeps
   * its first member, which is to lead it.
   */
  public List<List<Integer>> spread(List<List<Integer>> groups, List<Integer> nodes) {
    return spread(groups, nodes, _ -> true);
  }

  /** The same, where a node joins a group only if {@code takesAnother} is true of its count. */
  List<List<Integer>> spread(
      List<List<Integer>> groups, List<Integer> nodes, LongPredicate takesAnother) {
    if (groups.stream().allMatch(group -> mostInOneZone(group) == 1)) {
      return groups;
    }
    Multiset<Integer> loads = HashMultiset.create(groups.stream().map(List::getFirst).toList());
    var spread = new ArrayList<List<Integer>>();
    for (List<Integer> group : groups) {
      var members = new ArrayList<>(group.subList(0, 1));
      while (members.size() < group.size()) {
        Stream<Integer> candidates =
            nodes.stream().filter(node -> takesAnother.test(loads.count(node)));
        members.add(
            place(members, candidates, Comparator.comparingInt(loads::count)).orElseThrow());
        loads.add(members.getLast());
      }
      spread.add(List.copyOf(members));
    }
    return List.copyOf(spread);
  }

  /**
   * The moves that would even out the nodes' counts of replicas, best first. Each goes from the
   * fullest node of a zone to the emptiest of a zone, because the zones may forbid the best.
   */
  public List<Move> balancingMoves(List<Integer> nodes, ToLongFunction<Integer> load) {
    Comparator<Integer> byLoad = Comparator.comparingLong(load);
    Collection<List<Integer>> zones = byZone(nodes).values();
    List<Integer> emptiest = zones.stream().map(zone -> Collections.min(zone, byLoad)).toList();
    ToLongFunction<Move> gap = move -> load.applyAsLong(move.from()) - load.applyAsLong(move.to());
    return zones.stream()
        .map(zone -> Collections.max(zone, byLoad))
        .flatMap(from -> emptiest.stream().map(to -> new Move(from, to)))
        .filter(move -> gap.applyAsLong(move) >= 2)
        .sorted(Comparator.comparingLong(gap).reversed())
        .toList();
  }

  /**
   * How many replicas one of those nodes has at most, once that many groups of that size are spread
   * and balanced. A node of a small zone has more than the others.
   */
  public int balancedLoad(int node, List<Integer> nodes, int groups, int size) {
    var zones = new ArrayList<List<Integer>>();
    byZone(nodes)
        .forEach((name, in) -> zones.addAll(Lists.partition(in, name.isEmpty() ? 1 : in.size())));
    zones.sort(Comparator.comparingInt(zone -> -zone.size()));
    int mostInAZone = groups * Math.max(1, size - zones.size() + 1);
    int replicasLeft = groups * size;
    int nodesLeft = nodes.size();
    for (List<Integer> zone : zones) {
      if (replicasLeft * zone.size() > mostInAZone * nodesLeft) {
        if (zone.contains(node)) {
          return Math.ceilDiv(mostInAZone, zone.size());
        }
        replicasLeft -= mostInAZone;
        nodesLeft -= zone.size();
      }
    }
    return Math.ceilDiv(replicasLeft, nodesLeft);
  }

  /** Whether a majority of the group is left, whichever zone is lost. */
  public boolean isSpread(List<Integer> group) {
    return 2 * mostInOneZone(group) < group.size();
  }

  /** How many of those nodes one failure can take. */
  public int mostInOneZone(List<Integer> nodes) {
    return byZone(nodes).entrySet().stream()
        .mapToInt(zone -> zone.getKey().isEmpty() ? 1 : zone.getValue().size())
        .max()
        .orElse(0);
  }

  /** Those of the nodes that have no zone. */
  public List<Integer> lacking(List<Integer> nodes) {
    return nodes.stream().filter(node -> !byNode.containsKey(node)).toList();
  }

  /** The nodes without a zone are under the empty string. */
  public Map<String, List<Integer>> byZone(List<Integer> nodes) {
    return nodes.stream()
        .collect(Collectors.groupingBy(this::of, TreeMap::new, Collectors.toList()));
  }

  private long gain(List<Integer> group, Move move) {
    return neighbours(move.from(), group) - neighbours(move.to(), move.applyTo(group));
  }

  /** How many other members of the group are in the node's zone. */
  long neighbours(int node, Collection<Integer> group) {
    String zone = byNode.get(node);
    return zone == null
        ? 0
        : group.stream().filter(other -> other != node && zone.equals(of(other))).count();
  }
}
