package io.ringstream.harness.faults;

import io.ringstream.api.Status;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A part that a node plays, as the status shows it. Most nodes play several. */
public enum Role {
  /** Every node is one; this is the one that does least besides. */
  GATEWAY,
  SHARD_LEADER,
  CONTROL_LEADER,
  HEAD,
  /** It serves retired stages. Every node does; this one has the least part in the ring. */
  DIRECTORY,
  BUILDER,
  /** It records some of the era's names. Most nodes do; this one has the least part in the ring. */
  HOME;

  /** In the generation that answers. */
  public Optional<Integer> in(Status status) {
    Status.Generation serving =
        status.generations().stream()
            .filter(Status.Generation::serving)
            .findFirst()
            .orElseThrow(() -> new IllegalStateException("No generation serves: " + status));
    return in(status, serving);
  }

  /** Empty if no node plays it just now. */
  Optional<Integer> in(Status status, Status.Generation ring) {
    Stream<Integer> players =
        switch (this) {
          case GATEWAY ->
              status.nodes().stream()
                  .map(Status.Node::id)
                  .filter(node -> !node.equals(status.controlLeader()))
                  .sorted(Comparator.comparing(node -> isInRing(ring, node)));
          case SHARD_LEADER -> Stream.ofNullable(status.shards().getLast().leader());
          case CONTROL_LEADER -> Stream.ofNullable(status.controlLeader());
          case HEAD -> Stream.ofNullable(ring.head());
          case DIRECTORY ->
              status.nodes().reversed().stream()
                  .map(Status.Node::id)
                  .sorted(Comparator.comparing(node -> isInRing(ring, node)));
          case BUILDER -> hosts(ring).reversed().stream();
          case HOME ->
              ring.homes().stream().sorted(Comparator.comparing(node -> isInRing(ring, node)));
        };
    return players.findFirst();
  }

  private static boolean isInRing(Status.Generation ring, Integer node) {
    return hosts(ring).contains(node) || node.equals(ring.head());
  }

  static List<Integer> hosts(Status.Generation ring) {
    return ring.stages().stream().map(Status.Stage::host).toList();
  }
}
