package io.ringstream.platform.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A call is overdue, and both pings are under way. */
class SaturatedLanesTest {
  private static final Lane LANE = new Lane(1, Lane.Kind.BULK);
  private static final Lane THIRD = new Lane(2, Lane.Kind.BULK);
  private static final Lane IDLE = new Lane(1, Lane.Kind.IDLE);

  private final Map<Lane, CompletableFuture<EncodedMessage>> pings = new HashMap<>();
  private final List<Lane> broken = new ArrayList<>();
  private final CompletableFuture<Void> call = new CompletableFuture<>();
  private CompletableFuture<Void> watched;
  private long nowMillis;
  private final SaturatedLanes lanes =
      new SaturatedLanes(
          _ -> List.of(THIRD.node()),
          (lane, _) -> pings.computeIfAbsent(lane, _ -> new CompletableFuture<>()),
          broken::add,
          () -> nowMillis);

  @BeforeEach
  void letACallWait() {
    watched = lanes.watch(LANE, call);
    pass(SaturatedLanes.OVERDUE_MILLIS);
  }

  @Test
  void aSaturatedConnectionIsGoneRoundForAWhile() {
    saturate();
    assertThat(lanes.via(LANE)).isEqualTo(THIRD.node());
    assertThat(broken).containsExactly(LANE);

    call.complete(null);
    pass(SaturatedLanes.DETOUR_MILLIS);
    assertThat(lanes.via(LANE)).isEqualTo(RpcException.NOBODY);
    assertThat(pings).isEmpty();
  }

  @Test
  void aCallThatIsSlowToServeKeepsItsConnection() {
    answer(THIRD);
    answer(IDLE);
    answer(LANE);

    assertThat(broken).isEmpty();
  }

  @Test
  void aNodeThatIsSlowEitherWayKeepsItsConnection() {
    pass(SaturatedLanes.PING_MILLIS - 1);
    answer(THIRD);
    timeOut(LANE);

    assertThat(broken).isEmpty();
  }

  @Test
  void aDetourEndsWithItsThirdNodeAndTheConnectionIsNotBrokenAgainAtOnce() {
    saturate();
    pass(1);
    timeOut(new Lane(THIRD.node(), Lane.Kind.SMALL));
    answer(new Lane(THIRD.node(), Lane.Kind.IDLE));
    pass(SaturatedLanes.OVERDUE_MILLIS);

    assertThat(lanes.via(LANE)).isEqualTo(RpcException.NOBODY);
    assertThat(pings).isEmpty();
  }

  @Test
  void aDetourWhoseThirdNodeIsDeadIsReplacedAtOnce() {
    saturate();
    pass(1);
    pings.put(
        new Lane(THIRD.node(), Lane.Kind.IDLE),
        CompletableFuture.failedFuture(RpcException.declined("connection refused")));
    timeOut(new Lane(THIRD.node(), Lane.Kind.SMALL));
    pass(SaturatedLanes.OVERDUE_MILLIS);

    assertThat(pings).as("a new comparison of the routes").containsKeys(LANE, THIRD);
  }

  @Test
  void aBrokenLineIsNotCalledSaturated() {
    answer(THIRD);
    timeOut(IDLE);
    timeOut(LANE);

    assertThat(broken).isEmpty();
  }

  @Test
  void aCallWhoseConnectionFellSilentMayBeSentAgainThroughADetour() {
    pings.clear();
    call.completeExceptionally(OutboundConnection.SILENT);
    answer(THIRD);
    answer(IDLE);

    assertThat(watched.exceptionNow()).isSameAs(OutboundConnection.BROKEN);
    assertThat(lanes.via(LANE)).isEqualTo(THIRD.node());
  }

  private void saturate() {
    answer(THIRD);
    answer(IDLE);
    timeOut(LANE);
  }

  private void answer(Lane lane) {
    pings.remove(lane).complete(EncodedMessage.encode(RpcRequest.Done.DONE));
  }

  private void timeOut(Lane lane) {
    pass(SaturatedLanes.PING_MILLIS);
    pings.remove(lane).completeExceptionally(RpcException.unknown("no reply in time"));
  }

  private void pass(long millis) {
    nowMillis += millis;
    lanes.tick();
  }
}
