package io.ringstream.forest;

import io.ringstream.api.Link;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The groups of some links, worked out in the plainest way. */
final class Groups {
  private final Map<String, String> groupOf = new HashMap<>();

  void add(Link link) {
    String one = groupOf.computeIfAbsent(link.src(), name -> name);
    String other = groupOf.computeIfAbsent(link.dst(), name -> name);
    groupOf.replaceAll((_, group) -> group.equals(other) ? one : group);
  }

  Set<Set<String>> all() {
    return Set.copyOf(
        groupOf.keySet().stream()
            .collect(Collectors.groupingBy(groupOf::get, Collectors.toSet()))
            .values());
  }
}
