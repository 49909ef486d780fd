package io.ringstream.harness;

import io.ringstream.api.Status;
import io.ringstream.harness.cluster.ClusterSpec;

/** Small rings, and what the status says of them. */
public final class Ring {
  /** About how many entities a stage of {@link #withTinyStages} holds. */
  public static final int TINY_STAGE = 70_000;

  private Ring() {}

  /** A ring that is full at one stage fewer than it has nodes. */
  public static ClusterSpec withTinyStages(int nodes) {
    return ClusterSpec.ofNodes(nodes).withForestMemory("4m");
  }

  public static Status.Generation serving(Status status) {
    return status.generations().stream()
        .filter(Status.Generation::serving)
        .findFirst()
        .orElseThrow(() -> new AssertionError("No generation serves: " + status));
  }

  public static long sealedStages(Status status) {
    return serving(status).stages().stream().filter(Status.Stage::sealed).count();
  }
}
