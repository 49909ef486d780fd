package io.ringstream.control;

import io.ringstream.net.Endpoint;
import io.ringstream.net.PeerFailure;
import io.ringstream.net.Request;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Tells a dead node from a busy one, for control's leader. A missing heartbeat cannot, since it
 * needs the main loop of both nodes. So a node whose heartbeat is late is asked directly. A refused
 * connection shows at once that its process is gone, and a reply from its network thread shows that
 * it is not. Only a machine that says nothing at all is left to {@link Roster}'s timeout.
 */
final class FailureDetector {
  private static final long TICK_MILLIS = 100;

  /** A heartbeat's reply is held for 250 ms, and the next follows at once. */
  private static final long LATE_MILLIS = 400;

  private final Endpoint endpoint;
  private final Roster roster;
  private final Supplier<List<Integer>> members;
  private final Set<Integer> asking = new HashSet<>();
  private boolean stopped;

  /** The network's thread answers it. */
  record AskIncarnation() implements Request<Incarnation> {
    @Override
    public boolean mayDetour() {
      return false;
    }
  }

  record Incarnation(long value) {}

  FailureDetector(Endpoint endpoint, Roster roster, Supplier<List<Integer>> members) {
    this.endpoint = endpoint;
    this.roster = roster;
    this.members = members;
    endpoint.loop().execute(this::tick);
  }

  void stop() {
    stopped = true;
  }

  private void tick() {
    if (stopped) {
      return;
    }
    roster.tick();
    for (int node : members.get()) {
      // A node that is down says so itself when it is back.
      boolean inDoubt = !roster.isDown(node) && roster.isLate(node, LATE_MILLIS);
      if (inDoubt && asking.add(node)) {
        ask(node);
      }
    }
    endpoint.loop().after(TICK_MILLIS, this::tick);
  }

  private void ask(int node) {
    endpoint
        .loop()
        .when(
            endpoint.peers().call(node, new AskIncarnation(), Roster.SILENCE_MILLIS),
            incarnation -> {
              asking.remove(node);
              if (roster.isLate(node, LATE_MILLIS)) {
                roster.answered(node, incarnation.value());
              }
            },
            failure -> {
              asking.remove(node);
              if (failure instanceof PeerFailure peer
                  && peer.kind() == PeerFailure.Kind.DECLINED
                  && roster.isLate(node, LATE_MILLIS)) {
                roster.refused(node);
              }
            });
  }
}
