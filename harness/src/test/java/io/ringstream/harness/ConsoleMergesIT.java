package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.View;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The page of recent merges, in a real browser. */
class ConsoleMergesIT extends ConsoleFixture {
  private static final String ROWS = "[aria-label=Merges] tbody";

  @Test
  void aMergeAppearsAndLeadsToItsGroupAndACutTakesItAway() throws IOException {
    client.send(Request.put("/v1/views/rdp", Map.of("where", "sensor == 'rdp'")));
    Await.until(
        "the view",
        () -> client.send(Request.get("/v1/views/rdp")).as(View.class),
        view -> view.state() == View.State.READY);
    client.save(link("host:a", "host:b", "dns") + link("host:c", "<b>d", "dns"));
    open("#/merges?growth=true");
    browser.await(ROWS, "2 new");
    browser.click("[name=growth]");
    browser.await(".note", "No groups have merged lately.");

    client.save(link("host:b", "<b>d", "rdp"));

    assertThat(browser.await(ROWS, "2 + 2")).contains("host:b → <b>d");
    browser.screenshot("merges");
    browser.click(ROWS + " a.entity");
    browser.await("h2", "Group of 4 entities");

    open("#/merges?growth=true");
    browser.await(ROWS, "host:a");
    browser.click("[name=view] [value=rdp]");
    browser.await(
        ROWS, texts -> texts.toString().contains("<b>d") && !texts.toString().contains("host:a"));

    open("#/merges");
    browser.await(ROWS, "2 + 2");
    client.jobCut("rdp", "sensor == 'rdp'");
    assertThat(browser.await(ROWS, "A cut took effect")).doesNotContain("host:b");
    assertThat(browser.errors()).isEmpty();
  }

  @Test
  void anUnknownViewShowsNoMergesOfAllLinks() {
    open("#/merges?view=nothing");

    browser.await(".refusal", "There is no view nothing.");
    assertThat(browser.texts(ROWS)).isEmpty();
  }

  private static String link(String src, String dst, String sensor) {
    return line(src, dst, Instant.now(), sensor);
  }
}
