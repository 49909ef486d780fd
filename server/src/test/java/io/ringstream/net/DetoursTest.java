package io.ringstream.net;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.metrics.Counters;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DetoursTest {
  private static final int SELF = 0;
  private static final int FAR = 1;
  private static final Message REPLY = Message.encode(Request.Done.DONE);

  private final Set<Integer> members = new HashSet<>(Set.of(SELF, FAR, 2, 3));
  private final Set<Integer> dead = new HashSet<>();
  private final List<Letter> posted = new ArrayList<>();
  private boolean linkIsBroken;
  private long nowMillis;
  private final Detours detours =
      new Detours(SELF, members, this::post, () -> nowMillis, new Counters());

  @Test
  void aLinkThatWorksCostsNothingExtra() {
    assertThat(send()).isCompleted();
    assertThat(posted).hasSize(1);
  }

  @Test
  void aLostConnectionAloneIsNoReasonForADetour() {
    detours.lostConnection(FAR);

    assertThat(send()).isCompleted();
    assertThat(lastStop()).isEqualTo(FAR);
  }

  @Test
  void aBrokenLinkIsGoneRoundUntilItIsMended() {
    breakLink();
    assertThat(send().join().record()).isEqualTo(REPLY.record());
    assertThat(lastStop()).isNotEqualTo(FAR);

    linkIsBroken = false;
    nowMillis += Detours.SCOUT_EVERY_MILLIS;
    assertThat(send()).isCompleted();
    assertThat(lastStop()).isEqualTo(FAR);
  }

  @Test
  void whenTheThirdNodeDiesAnotherTakesItsPlace() {
    breakLink();
    send();
    dead.add(lastStop());

    nowMillis += Detours.SCOUT_EVERY_MILLIS;
    assertThat(send()).isCompletedExceptionally();
    nowMillis += Detours.SCOUT_EVERY_MILLIS;
    assertThat(send()).isCompleted();
  }

  @Test
  void aDeadNodeIsAskedDirectlyAndLookedForOnlyNowAndThen() {
    dead.add(FAR);
    detours.lostConnection(FAR);
    send();
    posted.clear();

    assertThat(send()).isCompletedExceptionally();
    assertThat(posted).extracting(Letter::to).containsExactly(FAR);
  }

  @Test
  void twoNodesHaveNoDetour() {
    members.retainAll(Set.of(SELF, FAR));
    breakLink();

    assertThat(send()).isCompletedExceptionally();
  }

  private void breakLink() {
    linkIsBroken = true;
    detours.lostConnection(FAR);
  }

  private CompletableFuture<Message> send() {
    return detours.send(Letter.of(FAR, new Detours.Knock(), 1_000));
  }

  private int lastStop() {
    return posted.getLast().to();
  }

  private CompletableFuture<Message> post(Letter letter) {
    posted.add(letter);
    boolean isPassedOn = letter.name().equals(Letter.class.getSimpleName());
    boolean isLost =
        isPassedOn ? dead.contains(letter.body().decode(Letter.class).to()) : linkIsBroken;
    if (isLost || dead.contains(letter.to())) {
      return failedFuture(PeerFailure.declined("out of reach"));
    }
    return completedFuture(isPassedOn ? Message.encode(REPLY) : REPLY);
  }
}
