package io.ringstream.simulation;

import com.google.common.collect.Sets;
import io.ringstream.api.Link;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The graph at one watermark, worked out in the plainest way. */
final class Graph {
  private final List<Link> links;
  private final List<Link> unmuted;
  private final List<String> mutes;
  private final Map<String, Set<String>> groups = new HashMap<>();

  Graph(List<Link> links, List<Link> unmuted, List<String> mutes) {
    this.links = links;
    this.unmuted = unmuted;
    this.mutes = mutes;
    unmuted.forEach(link -> join(groups, link));
  }

  List<Link> links() {
    return links;
  }

  List<Link> unmuted() {
    return unmuted;
  }

  List<String> mutes() {
    return mutes;
  }

  long entities() {
    return groups.size();
  }

  /** Of every group, largest first. */
  List<Long> sizes() {
    Set<Set<String>> distinct = Sets.newIdentityHashSet();
    distinct.addAll(groups.values());
    return distinct.stream()
        .map(group -> (long) group.size())
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  long largest() {
    return groups.values().stream().mapToLong(Set::size).max().orElse(0);
  }

  /** Empty if no link names it. */
  Set<String> groupOf(String entity) {
    return groups.getOrDefault(entity, Set.of());
  }

  /** Whether any link names it, muted or not. */
  boolean names(String entity) {
    return groups.containsKey(entity)
        || links.stream().anyMatch(link -> link.src().equals(entity) || link.dst().equals(entity));
  }

  boolean has(Link link) {
    return unmuted.contains(link);
  }

  /** {@code groups} has each entity's group. */
  static void join(Map<String, Set<String>> groups, Link link) {
    Set<String> one = groups.computeIfAbsent(link.src(), name -> new HashSet<>(Set.of(name)));
    Set<String> other = groups.computeIfAbsent(link.dst(), name -> new HashSet<>(Set.of(name)));
    if (one != other) {
      Set<String> larger = one.size() >= other.size() ? one : other;
      Set<String> smaller = larger == one ? other : one;
      larger.addAll(smaller);
      smaller.forEach(member -> groups.put(member, larger));
    }
  }
}
