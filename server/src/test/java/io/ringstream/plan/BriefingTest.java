package io.ringstream.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Order;
import io.ringstream.config.Member;
import io.ringstream.forest.Label;
import io.ringstream.net.Wire;
import io.ringstream.predicate.Formula;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BriefingTest {
  @Test
  void aNewNodeGetsYearsOfOrdersInInstalmentsAndActsOnNoneOfThem(@TempDir Path folder) {
    Plan plan = Plan.founding(List.of(new Member(0, "a", 1, 2)), new Label(1, 2));
    for (int number = 1; number <= 50; number++) {
      plan =
          plan.with(
              largeCut(number, number < 50 ? new Directive.Cancelled() : new Directive.Queued()));
    }
    var briefing = new Briefing(folder.resolve("plan"));

    int instalments = 0;
    for (; briefing.latest() == null && instalments < 50; instalments++) {
      byte[] message = Wire.encode(Revision.instalment(plan, briefing.settledOrders()));
      assertThat(message.length).isLessThan(2 << 20);
      // One may come from control, and the same again from a neighbour.
      briefing.adopt(Wire.decode(message, Revision.class));
      briefing.adopt(Wire.decode(message, Revision.class));
    }

    assertThat(instalments).isGreaterThan(1);
    assertThat(Wire.encode(briefing.plan())).isEqualTo(Wire.encode(plan));
    assertThat(new Briefing(folder.resolve("plan")).settledOrders()).isEqualTo(49);
  }

  private static Directive largeCut(int number, Directive.State state) {
    String predicate = "false // " + "x".repeat(100_000);
    var terms =
        new Terms(
            Order.Kind.CUT,
            "cut-" + number,
            predicate,
            new Formula.Constant(false),
            null,
            "desk",
            0);
    return new Directive(number, terms, number, new long[] {0}, state);
  }
}
