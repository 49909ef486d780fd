package io.ringstream.controller;

import io.ringstream.controller.client.ClientMarks;
import io.ringstream.controller.protocol.WitnessMessages.CheckMark;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses the clients that have seen a round which the controller lacks, and tells of them in the
 * status. Unlike a node, a client does not stop the cluster: it may have its mark from another that
 * runs on copies of these folders, and so has the same key.
 */
final class ClientMarkCheck {
  private static final Logger LOG = LoggerFactory.getLogger(ClientMarkCheck.class);
  private static final long WARN_MILLIS = Duration.ofDays(1).toMillis();

  private final EventLoop loop;
  private String warning = "";
  private long warnUntilMillis = Long.MIN_VALUE;

  ClientMarkCheck(EventLoop loop) {
    this.loop = loop;
  }

  /** {@code state} must be a confirmed leader's. A loss that the operator has accepted passes. */
  Done check(ControllerState state, CheckMark seen) {
    if (state.includes(seen.mark()) || state.history().vouches() > seen.mark().vouches()) {
      return Done.DONE;
    }
    warning =
        "A client with the token %s has seen changes that this cluster lacks, which may be links, holds or cuts, and is refused. The controller's disks are older ones, unless that client has used a copy of this cluster. Stop the nodes and give each its latest disk, or restore a backup."
            .formatted(seen.token());
    if (warnings().isEmpty()) {
      LOG.warn(warning);
    }
    warnUntilMillis = loop.nowMillis() + WARN_MILLIS;
    throw ClientMarks.goneBack();
  }

  List<String> warnings() {
    return loop.nowMillis() < warnUntilMillis ? List.of(warning) : List.of();
  }
}
