package io.ringstream.controller.protocol;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.platform.rpc.RpcRequest.Done;

/**
 * Says that this node leads a shard or the controller, in place of one that fell silent. Requests
 * that wait for the silent one can then go on. It is only a hint: a wrong one costs a redirect.
 */
public record NewLeader(int group, int node) implements RpcRequest<Done> {
  private static final long TIMEOUT_MILLIS = 1_000;

  /** Call it on taking the lead. It sends nothing after a planned hand-over. */
  public static void announce(
      Rpc peers, ClusterMetadata metadata, int group, ReplicatedLog<?> log) {
    if (metadata.featureLevel() >= FeatureLevels.THIRD && log.silentLeader().isPresent()) {
      var notice = new NewLeader(group, peers.self());
      metadata.membership().memberIds().forEach(node -> peers.call(node, notice, TIMEOUT_MILLIS));
    }
  }
}
