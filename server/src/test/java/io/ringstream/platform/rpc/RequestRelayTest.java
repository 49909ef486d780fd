package io.ringstream.platform.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.metrics.Counters;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RequestRelayTest {
  private static final int SELF = 0;
  private static final int FAR = 1;
  private static final EncodedMessage REPLY = EncodedMessage.encode(RpcRequest.Done.DONE);

  private final Set<Integer> members = new HashSet<>(Set.of(SELF, FAR, 2, 3));
  private final Set<Integer> dead = new HashSet<>();
  private final List<RequestEnvelope> posted = new ArrayList<>();
  private boolean linkIsBroken;
  private long nowMillis;
  private final RequestRelay relays =
      new RequestRelay(
          SELF, members, (_, envelope) -> post(envelope), _ -> {}, () -> nowMillis, new Counters());

  @Test
  void aLinkThatWorksCostsNothingExtra() {
    assertThat(send()).isCompleted();
    assertThat(posted).hasSize(1);
  }

  @Test
  void aLostConnectionAloneIsNoReasonForARelay() {
    relays.lostConnection(FAR);

    assertThat(send()).isCompleted();
    assertThat(lastStop()).isEqualTo(FAR);
  }

  @Test
  void aBrokenLinkIsGoneRoundUntilItIsRepaired() {
    breakLink();
    assertThat(send().join().record()).isEqualTo(REPLY.record());
    assertThat(lastStop()).isNotEqualTo(FAR);

    linkIsBroken = false;
    nowMillis += RequestRelay.PROBE_EVERY_MILLIS;
    assertThat(send()).isCompleted();
    assertThat(lastStop()).isEqualTo(FAR);
  }

  @Test
  void whenTheThirdNodeDiesAnotherTakesItsPlace() {
    breakLink();
    send();
    dead.add(lastStop());

    nowMillis += RequestRelay.PROBE_EVERY_MILLIS;
    assertThat(send()).isCompletedExceptionally();
    nowMillis += RequestRelay.PROBE_EVERY_MILLIS;
    assertThat(send()).isCompleted();
  }

  @Test
  void aDeadNodeIsAskedDirectlyAndLookedForOnlyNowAndThen() {
    dead.add(FAR);
    relays.lostConnection(FAR);
    send();
    posted.clear();

    assertThat(send()).isCompletedExceptionally();
    assertThat(posted).extracting(RequestEnvelope::to).containsExactly(FAR);
  }

  @Test
  void twoNodesHaveNoRelay() {
    members.retainAll(Set.of(SELF, FAR));
    breakLink();

    assertThat(send()).isCompletedExceptionally();
  }

  private void breakLink() {
    linkIsBroken = true;
    relays.lostConnection(FAR);
  }

  private CompletableFuture<EncodedMessage> send() {
    return relays.send(RequestEnvelope.of(FAR, new RequestRelay.RelayPing(), 1_000));
  }

  private int lastStop() {
    return posted.getLast().to();
  }

  private CompletableFuture<EncodedMessage> post(RequestEnvelope envelope) {
    posted.add(envelope);
    boolean isPassedOn = envelope.name().equals(RequestEnvelope.class.getSimpleName());
    boolean isLost =
        isPassedOn
            ? dead.contains(envelope.body().decode(RequestEnvelope.class).to())
            : linkIsBroken;
    if (isLost || dead.contains(envelope.to())) {
      return failedFuture(RpcException.declined("out of reach"));
    }
    return completedFuture(isPassedOn ? EncodedMessage.encode(REPLY) : REPLY);
  }
}
