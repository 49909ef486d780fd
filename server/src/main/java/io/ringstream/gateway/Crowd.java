package io.ringstream.gateway;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Connections that each tie up something scarce. One too many, and the oldest is hung up on. */
final class Crowd {
  private final int limit;
  private final SequencedSet<Connection> members = new LinkedHashSet<>();

  Crowd(int limit) {
    this.limit = limit;
  }

  /** Returns false if it was a member already, and then it keeps its age. */
  boolean add(Connection connection) {
    boolean isNew = members.add(connection);
    if (members.size() > limit) {
      members.removeFirst().close();
    }
    return isNew;
  }

  void remove(Connection connection) {
    members.remove(connection);
  }

  void set(Connection connection, boolean isMember) {
    if (isMember) {
      add(connection);
    } else {
      remove(connection);
    }
  }

  boolean contains(Connection connection) {
    return members.contains(connection);
  }
}
