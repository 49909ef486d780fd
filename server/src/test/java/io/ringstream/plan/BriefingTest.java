package io.ringstream.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.net.Wire;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BriefingTest {
  @Test
  void aNewNodeGetsYearsOfOrdersInInstalmentsAndActsOnNoneOfThem(@TempDir Path folder) {
    Plan plan = Plans.founding(1);
    for (int number = 1; number <= 50; number++) {
      Directive.State state = number < 50 ? new Directive.Cancelled() : new Directive.Queued();
      plan =
          plan.with(new Directive(number, Plans.largeCut(number), number, new long[] {0}, state));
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
}
