package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Token;
import io.ringstream.controller.job.HoldUpdater;
import io.ringstream.controller.protocol.ControllerMessages.SetHold;
import io.ringstream.controller.state.ControllerStateMachine;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.platform.raft.ManualLog;
import io.ringstream.service.Author;
import io.ringstream.service.FencingToken;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests about one hold reach the controller in another order than they were sent in. */
class ChangeFenceTest {
  private static final String OVERTAKEN = "has overtaken this one";

  private final AtomicLong millis = new AtomicLong();
  private final ControllerStateMachine machine = CommitBatcherTest.founded(1);
  private final ChangeFence fence = new ChangeFence(new ManualLog<>(machine), millis::get);
  private final NextControllerState state = new NextControllerState(machine.state());

  @BeforeEach
  void createAdmins() {
    for (String name : List.of("root", "other")) {
      AccessTokenUpdater.set(
          state, new Token(name, Token.Role.ADMIN, name, null, "test", Instant.EPOCH));
    }
  }

  @Test
  void aSecondCopyOfALiftDoesNotLiftTheNewerHold() {
    set(request("root"));
    Author lift = request("root");
    lift(lift);
    set(request("other"));

    assertThatThrownBy(() -> lift(lift)).hasMessageContaining(OVERTAKEN);
    assertThat(state.metadata().holds()).containsKey("case");
  }

  @Test
  void aRequestThatChangedNothingOvertakesToo() {
    set(request("root"));
    Author lift = request("root");
    set(request("root"));

    assertThatThrownBy(() -> lift(lift)).hasMessageContaining(OVERTAKEN);
  }

  @Test
  void anOvertakenRequestSucceedsIfItFindsWhatItAskedFor() {
    Author first = request("root");
    set(request("root"));

    set(first);
  }

  @Test
  void anotherSecretOvertakesOnlyARequestThatIsLate() {
    Author prompt = request("root");
    set(request("other"));
    lift(prompt);
    assertThat(state.metadata().holds()).isEmpty();

    Author late = request("root");
    set(request("other"));
    millis.addAndGet(ChangeFence.CONCURRENT_MILLIS);
    assertThatThrownBy(() -> lift(late)).hasMessageContaining(OVERTAKEN);
  }

  @Test
  void aLiftThatTheNetworkHeldDoesNotLiftTheNewerHoldButItsRepeatDoes() {
    for (String setter : List.of("root", "other")) {
      millis.addAndGet(8_000);
      set(request(setter));
      millis.addAndGet(1_000);

      assertThatThrownBy(() -> lift(sentUpTo(9_000))).hasMessageContaining(OVERTAKEN);
      set(request(setter));
      lift(sentUpTo(100));
      assertThat(state.metadata().holds()).isEmpty();
    }
  }

  @Test
  void aRequestThatLooksOldAndFindsWhatItAskedForOvertakesToo() {
    millis.addAndGet(10_000);
    set(request("root"));
    Author paused = request("root");
    millis.addAndGet(6_000);
    set(sentUpTo(16_000));
    millis.addAndGet(3_000);

    assertThatThrownBy(() -> lift(paused)).hasMessageContaining(OVERTAKEN);
    assertThatThrownBy(() -> lift(sentUpTo(9_000))).hasMessageContaining(OVERTAKEN);
  }

  @Test
  void aRequestOnAnIdleConnectionGoesOnIfNobodyHasAskedAboutItsSubjectSince() {
    set(request("root"));
    millis.addAndGet(60_000);
    changeOthers(10);

    lift(sentUpTo(60_000));
  }

  @Test
  void aNewActiveControllerTakesARequestFromBeforeItsTimeForOvertaken() {
    assertThatThrownBy(() -> set(sentUpTo(9_000))).hasMessageContaining(OVERTAKEN);
  }

  @Test
  @ExpectedToFail("A proxy hides the age of a request whose client does not say when it sent it")
  void aLiftThatAProxyHeldDoesNotLiftTheNewerHold() {
    millis.addAndGet(8_000);
    set(request("root"));
    millis.addAndGet(1_000);

    assertThatThrownBy(() -> lift(sentUpTo(1))).hasMessageContaining(OVERTAKEN);
  }

  @Test
  @ExpectedToFail("A request that was given up on within half a second passes for a concurrent one")
  void aLiftThatWasGivenUpOnAtOnceDoesNotLiftTheNewerHold() {
    millis.addAndGet(8_000);
    set(request("root"));
    millis.addAndGet(1_000);

    assertThatThrownBy(() -> lift(sentUpTo(1_200))).hasMessageContaining(OVERTAKEN);
  }

  @Test
  void aTokenOfAnotherTermChangesNothing() {
    var foreign = new FencingToken("case", 7, Long.MAX_VALUE, 0, 0);

    assertThatThrownBy(() -> set(new Author("root", "root", foreign)))
        .hasMessageContaining(OVERTAKEN);
  }

  @Test
  void otherSubjectsOvertakeNothingUntilTheyFillTheMemory() {
    Author early = request("root");
    changeOthers(10);
    set(early);

    Author forgotten = request("root");
    set(request("root"));
    changeOthers(ChangeFence.MAX_REMEMBERED);
    assertThatThrownBy(() -> lift(forgotten)).hasMessageContaining(OVERTAKEN);
  }

  private void changeOthers(int count) {
    for (int i = 0; i < count; i++) {
      fence.decide(state, new Author("root", "root", fence.issue("other-" + i)), () -> {});
    }
  }

  private Author request(String admin) {
    return new Author(admin, admin, fence.issue("case"));
  }

  private Author sentUpTo(long millisAgo) {
    return new Author("root", "root", fence.issue("case").olderBy(millisAgo));
  }

  private void set(Author author) {
    fence.decide(
        state, author, () -> HoldUpdater.set(state, new SetHold("case", "true", 4, author, 0)));
  }

  private void lift(Author author) {
    fence.decide(state, author, () -> HoldUpdater.lift(state, "case"));
  }
}
