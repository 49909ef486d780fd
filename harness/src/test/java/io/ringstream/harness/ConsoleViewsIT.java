package io.ringstream.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ENTER;

import io.ringstream.api.Json;
import io.ringstream.api.Link;
import io.ringstream.api.View;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Making and choosing views, and paths in order, in a real browser. */
class ConsoleViewsIT extends ConsoleFixture {
  @BeforeAll
  void saveTheLinks() {
    client.save(
        link("host:a", "host:b", "rdp", 1)
            + link("host:b", "host:c", "rdp", 2)
            + link("host:c", "host:d", "rdp", 3)
            + link("host:a", "domain:hub", "dns", 5)
            + link("host:d", "domain:hub", "dns", 4)
            + link("host:e", "domain:hub", "dns", 4));
  }

  @Test
  void aFilterBecomesAViewThatLaterQuestionsStayIn() throws IOException {
    open("#/look?a=host:a&kinds=%5B%22rdp%22%5D");
    browser.await("h2", "Group of 6 entities");
    browser.awaitOnCanvas("host:a", "host:b");
    browser.click("#make-view");
    browser.screenshot("make-view");
    browser.press("lateral", ENTER);

    browser.await("h2", "Group of 4 entities");
    browser.await("#view-predicate", "kind in [\"rdp\"]");
    browser.await("[aria-label=Entity] .stamp", "view lateral");
    assertThat(browser.address()).contains("view=lateral").doesNotContain("kinds");
    browser.screenshot("view");

    browser.press("/", "host:e", ENTER);
    browser.await(".note", "No link in the view lateral names host:e.");
    browser.click("[name=view] [value='']");
    browser.await("h2", "Group of 6 entities");
    assertThat(browser.texts(".stamp")).noneMatch(stamp -> stamp.contains("lateral"));

    open("#/look");
    browser.click("[name=view] [value=lateral]");
    browser.await("[aria-label='Largest groups'] .stamp", "view lateral");
  }

  @Test
  void anAlertLeadsToItsPathInTheViewOfItsWatch() {
    client.send(Request.put("/v1/views/remote", Map.of("where", "kind == 'rdp'")));
    Await.until(
        "the view",
        () -> client.send(Request.get("/v1/views/remote")).as(View.class),
        view -> view.state() == View.State.READY);
    client.send(
        Request.put(
            "/v1/watches/case",
            Map.of("a", List.of("host:a"), "b", List.of("host:d"), "view", "remote")));
    open("#/watches");
    browser.await("[data-alert]", "in the view remote");

    browser.click("a.evidence");

    browser.await("h2", "Connected by 3 links");
    browser.await("main .stamp", "view remote");
  }

  @Test
  void anUnknownViewGivesNoAnswerAboutAllLinks() {
    open("#/look?a=host:a&view=nothing");

    browser.await(".refusal", "There is no view nothing.");
    assertThat(browser.texts("main .stamp")).isEmpty();
  }

  @Test
  void aPathInOrderTakesTheLongerWay() throws IOException {
    open("#/look?a=host:a&b=host:d");
    browser.await("h2", "Connected by 2 links");
    browser.click("[name=time_ordered]");
    browser.await("h2", "Connected by 3 links");
    browser.screenshot("ordered-path");

    open("#/look?a=host:d&b=host:a&directed=true");
    browser.await(".note", "No directed chain leads from host:d to host:a.");
  }

  private static String link(String src, String dst, String kind, int hour) {
    Instant time = Instant.parse("2026-03-01T0" + hour + ":00:00Z");
    return Json.MAPPER.valueToTree(new Link(src, dst, time, "tap", List.of(), kind)) + "\n";
  }
}
