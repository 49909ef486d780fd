package io.ringstream.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.AuditEntry;
import io.ringstream.api.Order;
import io.ringstream.api.Refusal;
import io.ringstream.control.ControlMessages.HistoryPage;
import io.ringstream.control.ControlMessages.Place;
import io.ringstream.control.ControlMessages.PullHistory;
import io.ringstream.net.PeerFailure;
import io.ringstream.net.Wire;
import io.ringstream.plan.Directive;
import io.ringstream.plan.History;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Plans;
import io.ringstream.plan.Revision;
import io.ringstream.plan.Terms;
import io.ringstream.predicate.Formula;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Control's state machine, and the histories of three nodes. */
class HistoryRetentionTest {
  private final ControlMachine machine = new ControlMachine();
  private final HistoryRetention retention = new HistoryRetention(_ -> true);
  private final OrderSteward steward =
      new OrderSteward(new Roster(() -> 0), new RingWatch(() -> 0), () -> 0);
  private final List<History> histories = new ArrayList<>();

  @BeforeEach
  void found(@TempDir Path folder) {
    machine.apply(
        Wire.encode(
            new ControlMachine.Round(
                1,
                Revision.of(Plans.founding(3), 0),
                ControlState.Ledger.empty(3),
                List.of(),
                List.of(),
                0)));
    IntStream.range(0, 3).forEach(node -> histories.add(new History(folder.resolve("n" + node))));
  }

  @Test
  void thePlanStaysSmallAndTaggingsNeverRunOut() {
    for (int number = 1; number <= 700; number++) {
      carryOut(Order.Kind.TAGGING, "t" + number);
      if (number % 100 == 0) {
        copyAndTend(0, 1, 2);
      }
    }

    assertThat(plan().placedOrders()).isEqualTo(700);
    assertThat(plan().orders()).hasSize(HistoryRetention.KEPT_ORDERS + 1);
    assertThat(machine.state().audit()).hasSize(1);
    assertThat(histories.getLast().auditAfter(0, Long.MAX_VALUE))
        .extracting(AuditEntry::number)
        .isEqualTo(IntStream.rangeClosed(1, 1_400).mapToObj(n -> (long) n).toList());
    assertThat(plan().ordersInEffectAt(2 * 600))
        .as("a backup that 100 taggings have followed")
        .isEqualTo(600);
    assertThatThrownBy(() -> plan().ordersInEffectAt(2)).isInstanceOf(PeerFailure.class);
    assertThat(plan().cutAfter(2)).isPresent();
  }

  @Test
  void nothingIsForgottenThatAMemberLacks() {
    carryOut(Order.Kind.CUT, "week-1");

    copyAndTend(0, 1);

    assertThat(plan().retiredOrders()).isZero();
    assertThat(machine.state().auditArchived()).isZero();
  }

  @Test
  void aRetiredOrderKeepsItsIdAndAMuteStaysInForce() {
    carryOut(Order.Kind.MUTE, "noise");
    carryOut(Order.Kind.CUT, "week-1");
    carryOut(Order.Kind.CUT, "week-2");
    copyAndTend(0, 1, 2);
    assertThat(plan().orders())
        .extracting(order -> order.terms().id())
        .containsExactly("noise", "week-2");
    assertThat(plan().mutes(3)).hasSize(1);

    commit(draft -> steward.place(draft, place(Order.Kind.CUT, "week-1", "true")));
    assertThat(plan().placedOrders()).isEqualTo(3);
    assertThatThrownBy(
            () -> commit(draft -> steward.place(draft, place(Order.Kind.CUT, "week-1", "false"))))
        .hasMessageContaining("is taken");
    assertThatThrownBy(
            () -> OrderSteward.find(plan(), Order.Kind.CUT, "week-1", History.Lookup.NOTHING))
        .as("asked through a node with an empty disk")
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code().status()).isEqualTo(503));
    assertThat(retention.pull(machine.state(), new PullHistory(2, 0, 0)).needsPeer()).isTrue();
  }

  private void carryOut(Order.Kind kind, String id) {
    commit(draft -> steward.place(draft, place(kind, id, "true")));
    commit(
        draft -> {
          var done = new Directive.Done(draft.nextWatermark(), 0, 0, kind == Order.Kind.CUT);
          OrderSteward.end(draft, draft.plan().currentOrder().orElseThrow(), done);
        });
  }

  private Place place(Order.Kind kind, String id, String cel) {
    String tag = kind == Order.Kind.TAGGING ? "tag" : null;
    var terms = new Terms(kind, id, cel, new Formula.Constant(true), tag, "root", 0);
    return new Place(terms, Map.of(), histories.getFirst().lookUp(kind, id));
  }

  private void copyAndTend(int... nodes) {
    for (int node : nodes) {
      History history = histories.get(node);
      for (int pulls = 0; pulls < 2; pulls++) {
        var pull = new PullHistory(node, history.orders().last(), history.audit().last());
        HistoryPage page = retention.pull(machine.state(), pull);
        history.orders().append(pull.orders(), page.orders());
        history.audit().append(pull.audit(), page.audit());
      }
    }
    commit(draft -> retention.tend(draft, draft.plan().endedOrders()));
  }

  private void commit(Consumer<Draft> decision) {
    var draft = new Draft(machine.state());
    decision.accept(draft);
    machine.apply(Wire.encode(draft.toRound()));
  }

  private Plan plan() {
    return machine.state().plan();
  }
}
