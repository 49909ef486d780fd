package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Code;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.ingest.format.BodyFormat;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SendTotalsTest {
  @Test
  void oneBatchInDoubtCastsNoneOnAnother() {
    var totals = new SendTotals(_ -> {}, false);
    var log = new Input(Path.of("log"), true);
    var revoked = new Refusal(Code.UNAUTHENTICATED, "No such token.");

    totals.retrying(Refusal.unavailable("An election."));
    totals.refused(log, lines(1, 5), revoked.afterDoubt());
    totals.refused(log, lines(6, 9), revoked);

    assertThat(totals.report().errors())
        .containsExactly(
            "No such token.",
            "Lines 1 to 5 of log may or may not be saved.",
            "Lines 6 to 9 of log were not saved.");
  }

  @Test
  void aStopNamesTheLinesThatAreStillUnderWay() {
    var totals = new SendTotals(_ -> {}, false);
    var log = new Input(Path.of("log"), true);
    totals.mayLeave(log, lines(1, 5));
    totals.mayLeave(log, lines(6, 9));
    totals.saved(log, lines(6, 9), new Receipt(1, 4, Map.of(), List.of()));

    totals.fail("Stopped.", 130);

    assertThat(totals.mayLeave(log, lines(10, 11))).isFalse();
    assertThat(totals.report().errors())
        .containsExactly(
            "Stopped.",
            "Lines 1 to 5 of log may or may not be saved.",
            "Nothing after line 9 of log was sent.");
  }

  @Test
  void recordsAreNamedWhereALineHoldsSeveral() {
    var totals = new SendTotals(_ -> {}, false);
    var log = new Input(Path.of("log"), true);
    var excerpts = new ArrayList<Excerpt>();
    new Splitter(BodyFormat.LINKS, true, 1, excerpts::add).feed("[{},{},{}]".getBytes(UTF_8), 10);
    excerpts.forEach(excerpt -> totals.mayLeave(log, excerpt));
    var saved = new Receipt(1, 1, Map.of(), List.of());

    totals.refused(log, excerpts.get(0), new Refusal(Code.INVALID_LINK, "Bad."));
    excerpts.subList(1, 3).forEach(excerpt -> totals.saved(log, excerpt, saved));

    assertThat(totals.report().errors())
        .containsExactly(
            "Bad.",
            "Records 1 to 1 of log, on its lines 1 to 1, were not saved.",
            "Nothing after record 3 of log was sent.");
  }

  private static Excerpt lines(int first, int last) {
    var end = new Excerpt.End(0, last + 1, last, false);
    return new Excerpt(new byte[0], "", first, last, last - first + 1, end);
  }
}
