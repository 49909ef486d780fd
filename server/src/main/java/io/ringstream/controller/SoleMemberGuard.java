package io.ringstream.controller;

import io.ringstream.controller.protocol.ControllerMessages.GetMetadata;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.metadata.ReplicaPlacement;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.config.StartupException;
import io.ringstream.platform.loop.FatalExit;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.raft.RaftReplicaHandle;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an older disk, from when its node was the controller's only member, from leading a cluster
 * that has grown since, as one could before feature level 3. Such a member needs nobody's vote. So
 * after a start it first asks every other node that it knows of for newer metadata. The cluster
 * grew only once that member's settings listed the newcomer, so it has somebody to ask.
 *
 * <p>An image of a whole machine brings back the older settings too, and the other nodes send their
 * heartbeats only to their own leader. So the nodes of a cluster that has grown from one keep
 * calling each other, and it waits a moment for such a call.
 */
final class SoleMemberGuard {
  private static final Logger LOG = LoggerFactory.getLogger(SoleMemberGuard.class);
  private static final long ASK_MILLIS = 2_000;
  private static final long USUAL_WAIT_MILLIS = 10_000;
  private static final long CALL_EVERY_MILLIS = 300;
  static final long LISTEN_MILLIS = 1_000;
  static final long COPY_LISTENS_MILLIS = 5_000;

  private final NodeConfig config;
  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final RaftReplicaHandle<?, ?> replica;
  private final boolean isCopy;
  private final boolean startedEmpty;
  private final long sinceMillis;
  private final Set<NodeAddress> callers = new HashSet<>();
  private final Set<Integer> called = new HashSet<>();
  private final Set<Integer> asked = new HashSet<>();
  private final Set<Integer> answered = new HashSet<>();
  private boolean passed;
  private boolean warned;

  /** {@code settled}: the controller is known to have committed a list of several members. */
  record ClusterHasGrown(NodeAddress caller, boolean settled) implements RpcRequest<Done> {}

  SoleMemberGuard(
      NodeConfig config,
      LoopRpc endpoint,
      MetadataCache metadataCache,
      RaftReplicaHandle<?, ?> replica) {
    this.replica = replica;
    this.config = config;
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
    this.sinceMillis = endpoint.loop().nowMillis();
    this.passed = config.trustDisk();
    this.startedEmpty = metadataCache.latest() == null;
    this.isCopy = !passed && !startedEmpty && replica.isCopyOfOneMember();
    requireOthersListed();
    endpoint.answer(ClusterHasGrown.class, this::heard);
    endpoint.loop().every(CALL_EVERY_MILLIS, this::callTheOthers);
  }

  /** Whether the controller's log may be opened. Asks the others, until it may. */
  boolean passes(ClusterMetadata metadata) {
    // An empty disk is a founder's, unless a node is joining that may have the log.
    if (passed
        || cannotHaveGrown(metadata)
        || !metadata.placements().control().members().equals(List.of(config.id()))
        || (startedEmpty && metadata.placements().control().isAtRest())) {
      passed = true;
      return true;
    }
    List<Integer> unheard =
        Stream.of(config.members(), metadata.membership().members(), callers)
            .flatMap(Collection::stream)
            .map(NodeAddress::id)
            .filter(node -> node != config.id() && !metadata.membership().removed().contains(node))
            .filter(node -> !answered.contains(node))
            .distinct()
            .toList();
    unheard.stream().filter(asked::add).forEach(node -> ask(node, metadata.version()));
    long listenMillis = isCopy ? COPY_LISTENS_MILLIS : LISTEN_MILLIS;
    passed = unheard.isEmpty() && endpoint.loop().nowMillis() - sinceMillis >= listenMillis;
    if (!passed && !warned && endpoint.loop().nowMillis() - sinceMillis > USUAL_WAIT_MILLIS) {
      warned = true;
      LOG.warn(
          "This node waits for nodes {}, in case its disk is from before the cluster grew: start them, or set trust-disk if it is not",
          unheard);
    }
    return passed;
  }

  /**
   * Only the log of a node that is joining a sole member can tell whether it has joined. That
   * member asks it once, as soon as all have answered. So the joiner answers only once its log is
   * open.
   */
  boolean mustKeepSilent(ClusterMetadata metadata) {
    ReplicaPlacement placement = metadata.placements().control();
    return placement.joinersOf(placement.members().getFirst()).contains(config.id())
        && replica.taken().isEmpty();
  }

  private void requireOthersListed() {
    ClusterMetadata metadata = metadataCache.latest();
    if (metadata != null
        && wasFoundedAlone(metadata)
        && metadata.membership().members().size() > 1
        && config.members().size() == 1) {
      throw new StartupException(
          "This cluster has grown to nodes %s, but the members setting in %s lists only this one, which would lead alone with an older or empty disk: add the others there."
              .formatted(metadata.membership().memberIds(), config.file()));
    }
  }

  /** No release that lets a cluster of one grow can open a folder of this level. */
  private static boolean cannotHaveGrown(ClusterMetadata metadata) {
    return metadata.featureLevel() >= FeatureLevels.THIRD
        && metadata.membership().members().size() == 1;
  }

  private static boolean wasFoundedAlone(ClusterMetadata metadata) {
    return metadata.placements().routing().founded() == 1;
  }

  private void callTheOthers() {
    ClusterMetadata metadata = metadataCache.latest();
    if (metadata == null
        || !wasFoundedAlone(metadata)
        || metadata.placements().control().holders().size() == 1) {
      return;
    }
    var news = new ClusterHasGrown(config.self(), metadata.placements().control().isAtRest());
    for (int node : metadata.membership().memberIds()) {
      if (node != config.id() && called.add(node)) {
        endpoint
            .loop()
            .when(
                endpoint.call(node, news, ASK_MILLIS),
                _ -> called.remove(node),
                _ -> called.remove(node));
      }
    }
  }

  private Done heard(ClusterHasGrown news) {
    ClusterMetadata metadata = metadataCache.latest();
    int caller = news.caller().id();
    if (metadata == null || metadata.membership().removed().contains(caller)) {
      return Done.DONE;
    }
    if (news.settled() && replica.leadsAlone()) {
      throw FatalExit.refusing(
          "The folder %s is from before the cluster grew, and this node has led alone with it. What it acknowledged meanwhile is not in the cluster: keep the folder, and give this node an empty one, with node %d in its members setting."
              .formatted(config.data(), caller));
    }
    if (!passed && metadata.membership().member(caller).isEmpty() && callers.add(news.caller())) {
      endpoint.peers().meet(List.of(news.caller()));
    }
    return Done.DONE;
  }

  private void ask(int node, long version) {
    endpoint
        .loop()
        .when(
            endpoint.call(
                node, new GetMetadata(config.id(), version, metadataCache.endedJobs()), ASK_MILLIS),
            response -> {
              MetadataUpdate newer = response.revision();
              // After newer metadata the node is asked again, since that may come in several pages.
              if (newer == null) {
                asked.remove(node);
                answered.add(node);
              } else {
                metadataCache.adopt(newer).thenRun(() -> asked.remove(node));
              }
            },
            _ -> asked.remove(node));
  }
}
