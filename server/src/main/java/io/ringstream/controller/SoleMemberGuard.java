package io.ringstream.controller;

import io.ringstream.controller.protocol.ControllerMessages.GetMetadata;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.loop.LoopRpc;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an older disk, from when its node was the controller's only member, from leading a cluster
 * that has grown since. Such a member needs nobody's vote. So after a start it first asks every
 * other node that it knows of for newer metadata.
 */
final class SoleMemberGuard {
  private static final Logger LOG = LoggerFactory.getLogger(SoleMemberGuard.class);
  private static final long ASK_MILLIS = 2_000;
  private static final long USUAL_WAIT_MILLIS = 10_000;

  private final NodeConfig config;
  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final long sinceMillis;
  private final Set<Integer> asked = new HashSet<>();
  private final Set<Integer> answered = new HashSet<>();
  private boolean passed;
  private boolean warned;

  SoleMemberGuard(NodeConfig config, LoopRpc endpoint, MetadataCache metadataCache) {
    this.config = config;
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
    this.sinceMillis = endpoint.loop().nowMillis();
    this.passed = config.trustDisk() || metadataCache.latest() == null;
  }

  /** Whether the controller's log may be opened. Asks the others, until it may. */
  boolean passes(ClusterMetadata metadata) {
    if (passed || !metadata.control().members().equals(List.of(config.id()))) {
      passed = true;
      return true;
    }
    List<Integer> unheard =
        Stream.concat(config.members().stream(), metadata.members().stream())
            .map(NodeAddress::id)
            .filter(node -> node != config.id() && !metadata.removed().contains(node))
            .filter(node -> !answered.contains(node))
            .distinct()
            .toList();
    unheard.stream().filter(asked::add).forEach(node -> ask(node, metadata.version()));
    passed = unheard.isEmpty();
    if (!passed && !warned && endpoint.loop().nowMillis() - sinceMillis > USUAL_WAIT_MILLIS) {
      warned = true;
      LOG.warn(
          "This node waits for nodes {}, in case its disk is from before the cluster grew: start them, or set trust-disk if it is not",
          unheard);
    }
    return passed;
  }

  private void ask(int node, long version) {
    endpoint
        .loop()
        .when(
            endpoint.call(node, new GetMetadata(version, metadataCache.endedJobs()), ASK_MILLIS),
            response -> {
              asked.remove(node);
              MetadataUpdate newer = response.revision();
              // After newer metadata the node is asked again, since that may come in several pages.
              if (newer == null) {
                answered.add(node);
              } else {
                metadataCache.adopt(newer);
              }
            },
            _ -> asked.remove(node));
  }
}
