package io.ringstream.ingest.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules, totals and placeholders that databases and reports write among a table's links. */
class ReportRowsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"---,------", "Total,2 rows", "Row count,2", "c,<none>", "c,(not set)", "c,\" \""})
  void aRowThatIsNoLinkIsReported(String row) {
    ParsedBody body = Bodies.read(Bodies.as(BodyFormat.CSV), "src,dst\n" + row + "\na,b\n");
    assertThat(Bodies.pairs(body)).containsExactly("a b");
    assertThat(body.skipped()).isEqualTo(Map.of("unreadable", 1L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1970-01-01T03:00:00Z", "0001-01-01T00:00:00Z"})
  void theDateOfAnUnsetClockGetsAWarning(String date) {
    ParsedBody body = Bodies.read(Bodies.as(BodyFormat.CSV), "src,dst,time\na,b," + date);
    assertThat(body.warnings()).singleElement().asString().contains("before 1974");
  }
}
