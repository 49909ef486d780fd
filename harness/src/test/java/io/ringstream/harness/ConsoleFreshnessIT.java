package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static io.ringstream.harness.Handmade.lines;
import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ENTER;

import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** No page shows or exports an outdated or partial answer as if it were fresh and complete. */
class ConsoleFreshnessIT extends ConsoleFixture {
  @Test
  void everyPageAsksAgainAfterACut() {
    client.save(lines(5, i -> line("c:" + i, "c:" + (i + 1))));

    showAndCut("#/look?a=c:0&b=c:5", "Connected by 5 links", "c:4");
    browser.await("h2", "Unknown entity");
    showAndCut("#/look?q=c:", "5 matching entities", "c:3");
    browser.await("h2", "4 matching entities");
    showAndCut("#/look?list=c:0%0Ac:3", "2 of 2 indicators", "c:2");
    browser.await("h2", "1 of 2 indicators");
    showAndCut("#/look", "The graph", "c:1");
    String links = String.format(Locale.US, "%,d", client.summary().links());
    browser.await("[aria-label='The graph'] dd", all -> all.indexOf(links) == 0);
  }

  @Test
  void aPathFollowsAMuteAndItsLifting() {
    client.save(lines(3, i -> line("m:" + i, "m:" + (i + 1))));
    open("#/look?a=m:0&b=m:3");
    browser.await("h2", "Connected by 3 links");

    client.send(Request.put("/v1/mutes/middle", Map.of("where", "src == 'm:1'")));
    browser.await("h2", "Not connected");
    client.send(Request.delete("/v1/mutes/middle"));
    browser.await("h2", "Connected by 3 links");
  }

  @Test
  void aPageThatHasNotYetHeardOfACutExportsNothing() {
    client.save(line("e:0", "e:1"));
    open("#/holds");
    browser.run("Object.defineProperty(document, 'hidden', { value: true })");
    browser.run("location.hash = '#/look?a=e:0&b=e:1'");
    browser.await("h2", "Connected by 1 link");

    cutLinksFrom("e:0");
    browser.click("[aria-label='Download links.csv']");

    browser.await("dialog[open]", "The graph has been replaced");
  }

  @Test
  void aCanvasStartsAgainInAViewThatIsMadeAgain() {
    client.save(line("v:0", "v:old") + line("v:0", "v:new"));
    client.send(Request.put("/v1/views/again", Map.of("where", "dst == 'v:old'")));
    open("#/look?a=v:0&view=again");
    browser.awaitOnCanvas("v:0", "v:old");

    client.send(Request.delete("/v1/views/again"));
    client.send(Request.put("/v1/views/again", Map.of("where", "dst == 'v:new'")));

    browser.awaitOnCanvas("v:0", "v:new");
    browser.await("#view-predicate", "v:new");
    client.send(Request.delete("/v1/views/again"));
  }

  @Test
  void answersInAViewAreNoLongerFreshAfterATagging() {
    client.save(line("t:0", "t:1"));
    client.send(Request.put("/v1/views/odd", Map.of("where", "!('benign' in tags)")));
    open("#/look?a=t:0&b=t:1&view=odd");
    browser.await("main .stamp", "fresh");

    client.send(Request.put("/v1/taggings/ok", Map.of("where", "src == 't:0'", "tag", "benign")));

    browser.await("#outdated", "may have changed this view");
    assertThat(browser.texts("main .stamp")).noneMatch(stamp -> stamp.contains("fresh"));
    client.send(Request.delete("/v1/views/odd"));
  }

  @Test
  void anotherFilterShowsNoOlderAnswersBesideItsOwn() {
    client.save(lines(3, i -> line("f:hub", "f:" + i)));
    lookAt("f:hub");
    browser.await(".kinds", "3");
    client.save(line("f:hub", "f:3") + line("f:hub", "f:4"));

    browser.type("[name=from]", "1970-01-01", ENTER);
    browser.await(".kinds", "5");
    browser.click("#clear-filter");

    browser.await(".filter", "Times are in UTC");
    browser.await("[aria-label=Links] footer", "All 5 stored links");
  }

  @Test
  void aTypedTimeAndTheClickThatLeavesItsFieldBothApply() {
    client.save(line("k:0", "k:1"));

    lookAt("k:0");
    browser.type("[name=from]", "1970-01-01");
    browser.clickSlowly(".kinds button");
    assertThat(browser.address()).contains("from=1970", "kinds=");

    open("#/look?a=k:0&b=k:1");
    browser.type("[name=from]", "1970-01-01");
    browser.clickSlowly("[name=time_ordered]");
    assertThat(browser.address()).contains("from=1970", "time_ordered=");
  }

  @Test
  void theFileOfALongPathIsWholeOrRefused() throws IOException {
    client.save(lines(1001, i -> line("p:" + i, "p:" + (i + 1))));

    open("#/look?a=p:0&b=p:260");
    assertThat(Files.readAllLines(download("links.csv"))).hasSize(1 + 260);

    open("#/look?a=p:0&b=p:1001");
    browser.click("[aria-label='Download links.csv']");
    browser.await("dialog[open]", "This list is not complete");
  }

  @Test
  void aDamagedFilterGivesNoUnfilteredAnswer() {
    open("#/look?a=k:0&kinds=logon");
    browser.await(".warning", "The list of kinds in this page's address cannot be used");

    open("#/look?a=k:0&b=k:1&not=%5B%22k:2");
    browser.await(".warning", "The list of excluded entities");
  }

  private void showAndCut(String page, String heading, String src) {
    open(page);
    browser.await(".panel:has(.stamp) h2", heading);
    cutLinksFrom(src);
  }

  private void cutLinksFrom(String src) {
    String id = src.replace(':', '-');
    client.jobCut(id, "src == '" + src + "'");
    client.awaitCut(id, Client::hasEnded);
  }
}
