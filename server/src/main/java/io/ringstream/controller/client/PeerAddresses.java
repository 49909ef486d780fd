package io.ringstream.controller.client;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.rpc.Rpc;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the network where the members are. The metadata says so, but it takes the controller to
 * change an address, and the controller may need the very member that has moved. So a node without
 * a controller calls such a member where that says it is, until the metadata names a new address.
 */
final class PeerAddresses {
  private static final Logger LOG = LoggerFactory.getLogger(PeerAddresses.class);

  private final Rpc peers;
  private final Map<Integer, NodeAddress> committed = new HashMap<>();
  private final Map<Integer, NodeAddress> provisional = new HashMap<>();

  PeerAddresses(Rpc peers) {
    this.peers = peers;
  }

  void adopt(ClusterMetadata metadata) {
    for (NodeAddress member : metadata.members()) {
      if (!member.equals(committed.put(member.id(), member))) {
        provisional.remove(member.id());
      }
    }
    committed.keySet().retainAll(metadata.memberIds());
    peers.meet(
        metadata.members().stream()
            .map(member -> provisional.getOrDefault(member.id(), member))
            .toList());
  }

  /** The caller gave that address for itself, and did not answer at the one that is in use. */
  void cannotCall(NodeAddress caller, boolean hasController) {
    NodeAddress known = committed.get(caller.id());
    if (known == null || caller.equals(provisional.getOrDefault(caller.id(), known))) {
      return;
    }
    if (caller.equals(known)) {
      provisional.remove(caller.id());
      peers.meet(List.of(known));
    } else if (!hasController) {
      LOG.warn(
          "Node {} says that it listens at {}. There is no controller to accept that, so it is called there for now: run \"ringstream nodes add {}\".",
          caller.id(),
          caller.address(),
          caller.id());
      provisional.put(caller.id(), caller);
      peers.meet(List.of(caller));
    }
  }
}
