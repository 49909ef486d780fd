package io.ringstream.gateway;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * A bounded set of connections that each hold a scarce resource. When it overflows, the oldest
 * connection is closed.
 */
final class EvictOldestSet {
  private final int limit;
  private final SequencedSet<ClientConnection> members = new LinkedHashSet<>();

  EvictOldestSet(int limit) {
    this.limit = limit;
  }

  /** Returns false if it was a member already, and then it keeps its age. */
  boolean add(ClientConnection connection) {
    boolean isNew = members.add(connection);
    if (members.size() > limit) {
      members.removeFirst().close();
    }
    return isNew;
  }

  void remove(ClientConnection connection) {
    members.remove(connection);
  }

  void set(ClientConnection connection, boolean isMember) {
    if (isMember) {
      add(connection);
    } else {
      remove(connection);
    }
  }

  boolean contains(ClientConnection connection) {
    return members.contains(connection);
  }
}
