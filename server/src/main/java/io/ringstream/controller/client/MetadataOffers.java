package io.ringstream.controller.client;

import io.ringstream.controller.protocol.ControllerMessages.MetadataResponse;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.model.Label;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides which cluster a node with an empty disk joins. The choice is final, and the first member
 * that answers may itself have a disk of another cluster.
 */
final class MetadataOffers {
  /**
   * The settings may list members that are gone, while the controller waits for this node's vote.
   */
  private static final long MAX_WAIT_MILLIS = 30_000;

  private final int otherMembers;
  private final Set<Integer> answered = new HashSet<>();
  private final Map<Integer, Label> keys = new HashMap<>();
  private long firstOfferMillis;

  MetadataOffers(int otherMembers) {
    this.otherMembers = otherMembers;
  }

  /** Notes another member's answer, and says whether to join the cluster that it offers. */
  boolean accepts(int member, MetadataResponse response, long nowMillis) {
    answered.add(member);
    MetadataUpdate offer = response.revision();
    if (offer == null) {
      return false;
    }
    if (keys.isEmpty()) {
      firstOfferMillis = nowMillis;
    }
    keys.put(member, offer.metadata().key());
    int agreeing = Collections.frequency(keys.values(), offer.metadata().key());
    boolean nobodyElseWillAnswer =
        answered.size() >= otherMembers || nowMillis - firstOfferMillis > MAX_WAIT_MILLIS;
    return response.reachesController()
        || 2 * agreeing > otherMembers
        || (nobodyElseWillAnswer && 2 * agreeing > keys.size());
  }
}
