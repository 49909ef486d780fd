package io.ringstream.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Receipt;
import io.ringstream.cli.Main;
import io.ringstream.cli.terminal.Terminal;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TotalsTest {
  @Test
  void messagesThatGiveNoLinkAreWarnedOfAtOnceAndOnlyOnce() {
    var errors = new StringWriter();
    var totals = new Totals(new Terminal(Main.commands().setErr(new PrintWriter(errors))));

    for (int batch = 0; batch < 2; batch++) {
      totals.saved(new Receipt(1, 0, Map.of("other_kind", 3L), List.of()));
      totals.delivered(4, 1);
      assertThat(errors.toString()).containsOnlyOnce("WARNING: No link has come from Kafka");
    }
    assertThat(totals.lackOfLinks().orElseThrow()).contains("other kind: 6, unreadable: 2");

    totals.saved(new Receipt(2, 1, Map.of(), List.of()));
    assertThat(totals.lackOfLinks()).isEmpty();
  }
}
