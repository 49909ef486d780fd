package io.ringstream.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Code;
import io.ringstream.api.Order;
import io.ringstream.api.Refusal;
import io.ringstream.api.Secrets;
import io.ringstream.api.Token;
import io.ringstream.control.ControlMessages.Place;
import io.ringstream.control.ControlMessages.SetHold;
import io.ringstream.plan.Directive;
import io.ringstream.plan.History;
import io.ringstream.plan.Plans;
import io.ringstream.plan.Terms;
import io.ringstream.predicate.Formula;
import io.ringstream.watch.WatchState;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What keeps one analyst from deleting evidence, or from crowding out the others. */
class OrderLimitsTest {
  private long nowMillis;
  private final OrderSteward steward =
      new OrderSteward(new Roster(() -> 0), new RingWatch(() -> 0), () -> nowMillis);
  private final Draft draft =
      new Draft(
          new ControlState(
              1, Plans.founding(1), ControlState.Ledger.empty(1), List.of(), WatchState.EMPTY));

  @BeforeEach
  void createTokens() {
    Map.of("ann", Token.Role.ANALYST, "bob", Token.Role.ANALYST, "root", Token.Role.ADMIN)
        .forEach(
            (name, role) ->
                TokenSteward.set(
                    draft,
                    new Token(name, role, Secrets.sha256(name), null, "root", Instant.EPOCH)));
  }

  @Test
  void anAnalystsTokenIsHeldToItsRateButMayRepeatAnOrder() {
    cuts("ann", OrderQuotas.BURST);

    assertRefused(Code.BACKPRESSURE, () -> cut("ann", "more"));
    cut("ann", "ann-0");
    cut("bob", "other");
    nowMillis += OrderQuotas.REFILL_MILLIS;
    cut("ann", "more");
    assertRefused(Code.BACKPRESSURE, () -> cut("ann", "still-more"));
  }

  @Test
  void analystsCannotFillTheQueueThatAdminsNeed() {
    cuts("ann", OrderQuotas.BURST);

    assertRefused(Code.BACKPRESSURE, () -> cuts("bob", OrderQuotas.BURST));
    cuts("root", 16);
  }

  @Test
  void aHoldCancelsTheRunningAndTheQueuedCutsOnceAndNoOtherOrder() {
    cuts("ann", 2);
    steward.place(
        draft, new Place(terms(Order.Kind.MUTE, "ann", "mute"), Map.of(), History.Lookup.NOTHING));
    steward.tend(draft, _ -> true);

    hold("true");
    steward.place(
        draft,
        new Place(
            terms(Order.Kind.CUT, "ann", "after"), Map.of("case", "true"), History.Lookup.NOTHING));
    hold("true");

    assertThat(draft.plan().building()).isNull();
    assertThat(draft.plan().orders())
        .extracting(Directive::hasEnded)
        .containsExactly(true, true, false, false);
    assertThat(draft.plan().holds().get("case").cancelled()).containsExactly("ann-0", "ann-1");
  }

  @Test
  void aCutThatWasCompiledWithoutTheNewestHoldIsRefused() {
    hold("true");

    assertRefused(Code.UNAVAILABLE, () -> cut("ann", "stale"));
  }

  @Test
  void aQueueOfLongCutsCannotKeepAHoldOut() {
    assertRefused(
        Code.BACKPRESSURE,
        () ->
            IntStream.range(0, 30)
                .forEach(
                    n ->
                        steward.place(
                            draft,
                            new Place(Plans.largeCut(n), Map.of(), History.Lookup.NOTHING))));

    hold("true // " + "x".repeat(100_000));

    assertThat(draft.plan().currentOrder()).isEmpty();
  }

  private void hold(String keep) {
    HoldChanges.set(draft, new SetHold("case", keep, keep.length(), "root", 0));
  }

  private void cuts(String by, int count) {
    IntStream.range(0, count).forEach(number -> cut(by, by + "-" + number));
  }

  private void cut(String by, String id) {
    steward.place(
        draft, new Place(terms(Order.Kind.CUT, by, id), Map.of(), History.Lookup.NOTHING));
  }

  private static Terms terms(Order.Kind kind, String by, String id) {
    return new Terms(kind, id, "true", new Formula.Constant(true), null, by, 0);
  }

  private static void assertRefused(Code code, ThrowingCallable request) {
    assertThatThrownBy(request)
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(code));
  }
}
