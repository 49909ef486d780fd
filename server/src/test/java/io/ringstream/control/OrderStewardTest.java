package io.ringstream.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Code;
import io.ringstream.api.Order;
import io.ringstream.api.Refusal;
import io.ringstream.api.Status;
import io.ringstream.consensus.ReplicatedLog;
import io.ringstream.forest.ForestTotals;
import io.ringstream.net.Wire;
import io.ringstream.plan.Checkpoint;
import io.ringstream.plan.Directive;
import io.ringstream.plan.Generation;
import io.ringstream.plan.History;
import io.ringstream.plan.Plans;
import io.ringstream.plan.Terms;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.Text;
import io.ringstream.watch.WatchState;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OrderStewardTest {
  private final Roster roster = new Roster(() -> 0);
  private final OrderSteward steward = new OrderSteward(roster, new RingWatch(() -> 0), () -> 0);
  private final Draft draft =
      new Draft(
          new ControlState(
              1, Plans.founding(1), ControlState.Ledger.empty(1), List.of(), WatchState.EMPTY));

  @Test
  void ordersAreRefusedLongBeforeTheyFillALogEntry() {
    assertThatThrownBy(() -> IntStream.range(0, 30).forEach(this::placeLargeCut))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(Code.BACKPRESSURE));

    assertThat(draft.plan().orders()).isNotEmpty();
    assertThat(draft.plan().orders().getLast().scope()).isEqualTo(draft.watermark());
    assertThat(Wire.encode(draft.toRound()).length)
        .isLessThan(ReplicatedLog.MAX_ENTRY_BYTES * 2 / 3);
  }

  @Test
  void costlyTaggingsCannotAddUpButLeaveRoomForPlainOnes() {
    var costly = new Formula.Matches(new Text.Field(Text.Name.SRC), ".{100}");

    assertThatThrownBy(() -> IntStream.range(0, 11).forEach(number -> tag("t" + number, costly)))
        .hasMessageContaining("cost too much");
    tag("plain", new Formula.Before(7));

    assertThat(draft.plan().orders().getLast().terms().id()).isEqualTo("plain");
  }

  @Test
  void costlyMutesCannotAddUp() {
    var src = new Text.Field(Text.Name.SRC);
    mute("first", new Formula.Matches(src, ".{200}"));

    assertThatThrownBy(() -> mute("second", new Formula.Matches(src, ".{200}")))
        .hasMessageContaining("the mutes would cost too much");
    assertThatThrownBy(() -> mute("alone", new Formula.Matches(src, ".{400}")))
        .hasMessageContaining("too much for a mute");
    mute("plain", new Formula.Before(7));
  }

  @Test
  void aTaggingThatOnlyCountsWaitsForTheReplacementOfALostForest() {
    draft.revise(draft.plan().building(0));
    Generation replacement = draft.plan().building();
    tag("plain", new Formula.Before(7));

    steward.tend(draft, _ -> true);

    assertThat(draft.plan().building()).isSameAs(replacement);
  }

  @Test
  void liftingAMuteFailsBeforeItsForestFillsTheDisks() {
    place(new Terms(Order.Kind.UNMUTE, "scan", "", new Formula.Before(7), null, "desk", 0));
    steward.tend(draft, _ -> true);
    var large = new ForestTotals(1, 1_000, 1_000, 0, 1, List.of());
    draft.save(requireNonNull(draft.plan().building()), Checkpoint.empty(1).startingAfter(large));

    tendWithDiskAt(0.99);
    assertThat(draft.plan().building()).isNotNull();
    tendWithDiskAt(1);

    assertThat(draft.plan().building()).isNull();
    assertThat(draft.plan().orders().getLast().state()).isInstanceOf(Directive.Failed.class);
  }

  private void tendWithDiskAt(double fill) {
    var disk = new Vitals.Disk(fill, true);
    roster.heard(
        0, new Vitals(1, 1, disk, 4, 0, List.of(), List.of(), List.of(), Status.Delays.NONE));
    steward.tend(draft, _ -> true);
  }

  private void mute(String id, Formula where) {
    place(new Terms(Order.Kind.MUTE, id, "", where, null, "desk", 0));
  }

  private void tag(String id, Formula where) {
    place(new Terms(Order.Kind.TAGGING, id, "", where, "tag", "desk", 0));
  }

  private void placeLargeCut(int number) {
    place(Plans.largeCut(number));
  }

  private void place(Terms terms) {
    steward.place(draft, new ControlMessages.Place(terms, Map.of(), History.Lookup.NOTHING));
  }
}
