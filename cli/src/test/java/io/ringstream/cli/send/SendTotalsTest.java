package io.ringstream.cli.send;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SendTotalsTest {
  @Test
  void oneBatchInDoubtCastsNoneOnAnother() {
    var totals = new SendTotals();
    var log = new Input(Path.of("log"), true);
    var revoked = new Refusal(Code.UNAUTHENTICATED, "No such token.");

    totals.retrying(Refusal.unavailable("An election."));
    totals.refused(log, new Excerpt(new byte[0], 0, 1, 5, 5), revoked.afterDoubt());
    totals.refused(log, new Excerpt(new byte[0], 0, 6, 9, 4), revoked);

    assertThat(totals.report().errors())
        .containsExactly(
            "No such token.",
            "Lines 1 to 5 of log may or may not be saved.",
            "Lines 6 to 9 of log were not saved.");
  }
}
