package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static io.ringstream.harness.Handmade.lines;
import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ENTER;

import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The console's results are about what was asked, and say what they leave out. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleResultsIT extends ConsoleFixture {
  private static final Instant NOON = Instant.parse("2026-03-01T12:00:00Z");
  private static final String FOOTER = "[aria-label=Links] footer";

  /** Only an empty cluster shows the form. */
  @Test
  @Order(1)
  void aTableWithoutAHeaderIsUploadedWithItsColumns(@TempDir Path dir) throws IOException {
    Path file = Files.writeString(dir.resolve("flows.csv"), NOON + ";up:to;77;up:from\n");
    type("columns", "time,dst,-,src");
    browser.click("[name=separator] [value=semicolon]");

    browser.choose(".drop input", file);

    browser.await(".preview", "gave 1 link");
    browser.screenshot("upload");
    lookAt("up:to");
    assertThat(browser.await(LINKS, "up:to"))
        .containsSubsequence("up:from", "up:to", "2026-03-01 12:00:00");
  }

  @Test
  void aTimeThatDoesNotExistGetsAMessageAndTheFilterStays() throws IOException {
    client.save(line("time:a", "time:b", NOON, ""));
    for (String question : List.of("a=time:a", "a=time:a&b=time:b")) {
      open("#/look?" + question + "&from=2026-04-01T00:00:00Z");
      for (String time : List.of("2026-01-08 25:00", "2026-13-01", "2025-11-31", "today")) {
        type("from", time);

        browser.await(".filter .warning", "\"" + time + "\" is not a valid time");
        assertThat(browser.address()).contains("from=2026-04-01T00:00:00Z");
      }
    }
    browser.await("h2", "Not connected within your filter");
    browser.screenshot("bad-time");
  }

  @Test
  void aBackwardRangeGetsAMessageAndOneDateMeansThatDay() {
    client.save(line("day:a", "day:b", NOON, ""));
    open("#/look?a=day:a&b=day:b&from=2026-04-01");

    type("to", "2026-03-01");
    browser.await(".filter .warning", "Until must be later than From");
    assertThat(browser.address()).doesNotContain("to=");
    type("from", "2026-03-01");

    browser.await("h2", "Connected by 1 link");
    assertThat(browser.address()).contains("from=2026-03-01T00:00:00Z&to=2026-03-02T00:00:00Z");
    type("from", "2026-03-01T14:00:01+02:00");
    browser.await("h2", "Not connected within your filter");
    assertThat(browser.address()).contains("from=2026-03-01T12:00:01Z");
  }

  @Test
  void anAddressWithABadRangeGetsNoAnswer() {
    client.save(line("shared:a", "shared:b", NOON, ""));
    for (String range : List.of("from=2026-13-01", "from=2026-04-01&to=2026-02-01")) {
      open("#/look?a=shared:a&b=shared:b&" + range);

      browser.await(".warning", "cannot be used");
      assertThat(browser.texts("main h2")).isEmpty();
    }
    browser.click(".warning a");
    browser.await("h2", "Connected by 1 link");
  }

  @Test
  void theEarliestLinksAreListedEvenIfTheyArrivedLast() {
    client.save(
        lines(200, i -> line("laptop", "peer:" + (100 + i), NOON.plusSeconds(100 + i), "")));
    client.save(lines(100, i -> line("peer:" + i, "laptop", NOON.plusSeconds(i), "")));

    lookAt("laptop");

    browser.await(FOOTER, "stored links");
    assertThat(browser.texts(LINKS + " .entity"))
        .filteredOn(name -> !name.equals("laptop"))
        .isEqualTo(IntStream.range(0, 200).mapToObj(i -> "peer:" + i).toList());
    browser.await(FOOTER, "The earliest 200 of 300 stored links");
  }

  @Test
  void aHubsLinksChartAndNeighboursAreCalledSamples() throws IOException {
    client.save(lines(16_000, i -> line("leaf:" + i, "hub", NOON.plusSeconds(i), "")));

    lookAt("hub");

    assertThat(browser.await(FOOTER, "stored links")).contains("A sample of 200");
    assertThat(browser.await(".chart", "drag to filter")).contains("a gap may not be real");
    browser.await(".rows .note", "only a sample");
    browser.screenshot("sample");
  }

  @Test
  void anAlertAboutAMutedNameShowsThatNameItsMuteAndItsLinks() throws IOException {
    client.save(line("host:10.3.0.1", "domain:seen.example") + line("host:10.3.0.15", "other"));
    client.send(Request.put("/v1/mutes/resolver", Map.of("where", "src == 'host:10.3.0.1'")));
    client.send(Request.put("/v1/mutes/unrelated", Map.of("where", "src == 'nobody'")));
    Await.until("the mutes", client::summary, summary -> summary.mutes().size() == 2);
    client.send(Request.put("/v1/watches/feed", Map.of("a", List.of("host:10.3.0.1"))));
    open("#/watches");

    browser.click("a.evidence");

    awaitTheMutedHost();
    browser.screenshot("muted");
    for (String question : List.of("a=10.3.0.1", "a=other&b=host:10.3.0.1")) {
      open("#/look?" + question);
      awaitTheMutedHost();
    }
    open("#/look?q=*.example");
    browser.await(".note", "are left out");
  }

  @Test
  void similarNamesAreNotPassedOffAsTheOneAskedFor() {
    client.save(line("host:10.4.0.15", "similar"));

    lookAt("host:10.4.0.1");

    assertThat(browser.await("main", "1 matching entity"))
        .contains("No entity is named exactly host:10.4.0.1.");
  }

  private void awaitTheMutedHost() {
    assertThat(browser.await("[aria-label='Muted entity']", "host:10.3.0.1 is in no group"))
        .contains("resolver")
        .doesNotContain("unrelated");
    browser.await(LINKS, "domain:seen.example");
    assertThat(browser.texts("main").getFirst()).doesNotContain("10.3.0.15");
  }

  private void type(String field, String text) {
    browser.click("[name=" + field + "]");
    browser.run("document.activeElement.select()");
    browser.press(text, ENTER);
  }
}
