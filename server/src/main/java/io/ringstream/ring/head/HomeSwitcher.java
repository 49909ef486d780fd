package io.ringstream.ring.head;

import io.ringstream.home.HomeMessages.OpenHome;
import io.ringstream.metadata.HomeAssignment.Host;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.loop.LoopRpc;
import java.util.HashSet;
import java.util.Set;

/** Moves the head's {@link HomeCopies} towards the lineup that the controller wants. */
final class HomeSwitcher {
  private static final long TIMEOUT_MILLIS = 2_000;
  private static final long RETRY_MILLIS = 250;

  private final LoopRpc endpoint;
  private final RingEpochId ringEpoch;
  private final RoundPlanner planner;
  private final HomeCopies copies;
  private final Set<Host> opening = new HashSet<>();

  HomeSwitcher(LoopRpc endpoint, RingEpochId ringEpoch, RoundPlanner planner, HomeCopies copies) {
    this.endpoint = endpoint;
    this.ringEpoch = ringEpoch;
    this.planner = planner;
    this.copies = copies;
  }

  /**
   * Does nothing during an attempt. Returns whether the era should end, so that a copy can join.
   */
  boolean advance(int retired) {
    if (planner.roundUnderWay().isPresent()
        || !copies.advance(planner.era(), planner.isEraEmpty(), retired)) {
      return false;
    }
    copies.unopened().stream().filter(opening::add).toList().forEach(this::open);
    return copies.awaitsEra();
  }

  /** One request at a time, so that the last to be answered is the last that takes effect. */
  private void open(Host host) {
    int era = planner.era() + (planner.isEraEmpty() ? 0 : 1);
    var request = new OpenHome(ringEpoch, host.incarnation(), copies.lineup().version(), era);
    endpoint
        .loop()
        .when(
            endpoint.peers().call(host.node(), request, TIMEOUT_MILLIS),
            _ -> {
              opening.remove(host);
              copies.opened(host);
            },
            _ ->
                endpoint
                    .loop()
                    .after(
                        RETRY_MILLIS,
                        () -> {
                          opening.remove(host);
                          copies.reconsider();
                        }));
  }
}
