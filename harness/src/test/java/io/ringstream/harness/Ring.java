package io.ringstream.harness;

import io.ringstream.api.Status;
import io.ringstream.harness.cluster.ClusterSpec;
import java.util.List;

/** Small rings, and what the status says of them. */
public final class Ring {
  /** About how many entities a stage of {@link #withTinyStages} holds. */
  public static final int TINY_STAGE = 16_900;

  /** With such stages, an era ends after about this many new names for each node. */
  public static final int TINY_ERA_PER_NODE = TINY_STAGE / 8;

  private Ring() {}

  /** A cluster with the least forest memory, so that stages seal and retire early. */
  public static ClusterSpec withTinyStages(int nodes) {
    return ClusterSpec.ofNodes(nodes).withForestMemory("4m");
  }

  public static Status.Generation serving(Status status) {
    return status.generations().stream()
        .filter(Status.Generation::serving)
        .findFirst()
        .orElseThrow(() -> new AssertionError("No generation serves: " + status));
  }

  public static int retiredStages(Status status) {
    return serving(status).directory().retiredStages();
  }

  public static Status.Stage builder(Status status) {
    return serving(status).stages().getLast();
  }

  public static boolean leavesControlAMajority(Status status, List<Integer> absent) {
    List<Status.Node> members = status.nodes().stream().filter(Status.Node::control).toList();
    return 2 * members.stream().filter(node -> absent.contains(node.id())).count() < members.size();
  }
}
