package io.ringstream.shard.write;

import io.ringstream.metadata.MetadataCache;

/** What the controller last said of a follower's node. */
public enum FollowerHealth {
  WELL,
  /** It is marked as slow. The mark outlasts its cause, so the status may be healthy meanwhile. */
  SLOW,
  /** It is down or stopping, and the status is not healthy. */
  AWAY;

  public static FollowerHealth of(int node, MetadataCache cache) {
    var membership = cache.metadata().membership();
    if (!cache.readiness().mayBeUp(node) || membership.stopping().contains(node)) {
      return AWAY;
    }
    return membership.isSlow(node) ? SLOW : WELL;
  }
}
