package io.ringstream.gateway;

import static java.util.Comparator.comparingInt;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/** Connections in groups, one for each token, and in each the oldest first. */
final class ConnectionsByToken {
  private final Map<String, SequencedSet<ClientConnection>> groups = new HashMap<>();
  private final Map<ClientConnection, String> tokens = new HashMap<>();

  void put(ClientConnection connection, String token) {
    remove(connection);
    tokens.put(connection, token);
    groups.computeIfAbsent(token, _ -> new LinkedHashSet<>()).add(connection);
  }

  void remove(ClientConnection connection) {
    String token = tokens.remove(connection);
    if (token != null) {
      groups.computeIfPresent(
          token, (_, its) -> its.remove(connection) && its.isEmpty() ? null : its);
    }
  }

  SequencedSet<ClientConnection> largestGroup() {
    return groups.values().stream().max(comparingInt(Set::size)).orElseGet(LinkedHashSet::new);
  }
}
