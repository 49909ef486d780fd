package io.ringstream.api;

import java.util.List;
import java.util.Optional;

/** The cluster's members, and the nodes that wait to become members. */
public record Roll(List<Node> nodes) {
  /**
   * One node.
   *
   * @param address as {@code host:http-port:peer-port}
   * @param holds the logs and journals placed on it; it can be removed once there are none
   */
  public record Node(int id, String address, State state, boolean up, int holds) {}

  public enum State {
    /** It runs and has found the cluster, but nobody has added it. */
    WAITING,
    WORKING,
    DRAINING
  }

  public Optional<Node> node(int id) {
    return nodes.stream().filter(node -> node.id() == id).findFirst();
  }
}
