package io.ringstream.controller.client;

import com.google.common.collect.Lists;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Readiness;
import java.util.List;

/** Divides the members of a large cluster into rows, of which there are as many as each is long. */
final class GatherRows {
  /** If this many fail a node, the fault is hardly theirs. */
  private static final int CANDIDATES = 3;

  private GatherRows() {}

  /**
   * The gatherers for that node, best first. There are none in a small cluster. A reserved node is
   * too important to depend on another, and a slow one has no time to lose.
   */
  static List<Integer> gatherersOf(int node, ClusterMetadata metadata, Readiness readiness) {
    if (!metadata.isLarge() || metadata.isReserved(node) || metadata.membership().isSlow(node)) {
      return List.of();
    }
    List<Integer> members = metadata.membership().memberIds();
    int place = members.indexOf(node);
    if (place < 0) {
      return List.of();
    }
    int length = (int) Math.ceil(Math.sqrt(members.size()));
    return Lists.partition(members, length).get(place / length).stream()
        .filter(readiness.ready()::contains)
        .filter(other -> !metadata.isSpared(other) && !metadata.membership().isSlow(other))
        .limit(CANDIDATES)
        .toList();
  }
}
