package io.ringstream.api;

import java.util.List;

/**
 * How far an upgrade of the cluster has got.
 *
 * @param level the cluster's feature level, which decides the messages and stored formats in use
 * @param nodes the members that answered
 * @param unreachable the ids of the other members
 */
public record Upgrade(int level, List<Node> nodes, List<Integer> unreachable) {
  /** The release that a member runs, and the feature levels at which that release can run. */
  public record Node(int id, String version, int oldestLevel, int newestLevel) {}

  /** The highest level that any member's release offers. */
  public int offeredLevel() {
    return nodes.stream().mapToInt(Node::newestLevel).reduce(level, Math::max);
  }

  /** The members that answered, and cannot run at that level. */
  public List<Integer> behind(int wanted) {
    return nodes.stream().filter(node -> node.newestLevel() < wanted).map(Node::id).toList();
  }
}
