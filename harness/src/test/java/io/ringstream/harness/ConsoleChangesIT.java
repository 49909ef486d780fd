package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static io.ringstream.harness.Handmade.lines;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ESCAPE;

import io.ringstream.api.DryRun;
import io.ringstream.api.Job;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** A cut deletes no more than the user agreed to, and a form says nothing that has become false. */
class ConsoleChangesIT extends ConsoleFixture {
  private static final Instant LONG_AGO = Instant.parse("2020-03-01T12:00:00Z");

  @Test
  void liftingAHoldAfterThePreviewGivesANewPreview() throws IOException {
    saveOneLinkAndTenHeldOnes("early");
    previewCutOfOneLink("early", "src == 'early'");
    browser.click("#give");
    browser.await("dialog[open]", "Delete 1 link for good?");

    client.sendWithRevision(Request.delete("/v1/holds/early"));
    browser.click("#confirm");

    awaitANewPreviewAndNoCut("early");
    browser.screenshot("new-preview");
    browser.click("#give");
    browser.click("#confirm");
    browser.await("[data-order='cut/early']", "11 dropped");
  }

  /** The predicate reads the time, so its limit has a margin that the held links would fit in. */
  @Test
  void liftingAHoldWhileTheOrderIsOnItsWayDoesToo() throws IOException {
    saveOneLinkAndTenHeldOnes("late");
    previewCutOfOneLink("late", "src == 'late' && time < now");
    sendJustBeforeTheOrder("v1/holds/late", Map.of("method", "DELETE"));

    browser.click("#give");
    String question = browser.await("dialog[open]", "for good?");
    browser.screenshot("confirm");
    browser.click("#confirm");

    awaitANewPreviewAndNoCut("late");
    assertThat(question).contains("Delete up to 101 links", "The count is 1 link");
  }

  @Test
  void linksThatArriveDuringTheQuestionAreAskedAbout() {
    client.save(line("more", "first"));
    previewCutOfOneLink("more", "src == 'more'");
    browser.click("#give");
    browser.await("dialog[open]", "Delete 1 link for good?");

    client.save(lines(10, i -> line("more", "later:" + i)));
    browser.click("#confirm");

    browser.await("dialog[open]", "The count is 11 links");
    browser.press(ESCAPE);
    browser.await("#give", "Delete");
    assertThat(client.cuts()).extracting(Job::id).doesNotContain("more");
  }

  @Test
  void aLinkThatArrivesWhileTheOrderIsOnItsWayFailsTheCut() {
    client.save(line("race", "race:1"));
    previewCutOfOneLink("race", "src == 'race'");
    sendJustBeforeTheOrder("v1/links", Map.of("method", "POST", "body", line("race", "race:2")));

    browser.click("#give");
    browser.click("#confirm");

    browser.await(".result", "race has failed");
    assertThat(client.group("race").size()).isEqualTo(3);
  }

  @Test
  void aRepeatedOrderFindsItsCutAlthoughTheHoldsHaveChanged() {
    saveOneLinkAndTenHeldOnes("twice");
    String drop = "src == 'twice'";
    DryRun count = client.send(Request.post("/v1/dry-runs", Map.of("drop", drop))).as(DryRun.class);
    var order = Map.of("drop", drop, "max_dropped", 50, "dry_run_cursor", count.cursor());
    client.send(Request.put("/v1/cuts/twice", order));
    client.awaitCut("twice", Client::hasEnded);

    client.sendWithRevision(Request.delete("/v1/holds/twice"));

    assertThat(client.send(Request.put("/v1/cuts/twice", order)).as(Job.class).dropped()).isOne();
    assertThat(client.send(Request.put("/v1/cuts/another", order)).status()).isEqualTo(409);
    var wider = Map.of("drop", "true", "max_dropped", 50, "dry_run_cursor", count.cursor());
    assertThat(client.send(Request.put("/v1/cuts/wider", wider)).status()).isEqualTo(422);
  }

  @Test
  void theHoldFormSaysThatItsHoldHasBeenLifted() throws IOException {
    open("#/holds?id=brief&keep=false");
    browser.click("#preview");
    browser.click("#give");
    browser.await(".result", "brief is in force");

    browser.click("[aria-label='Lift hold brief']");
    browser.click("#confirm");

    assertThat(browser.await(".result", "brief has been lifted")).doesNotContain("in force");
    browser.screenshot("lifted");
  }

  @Test
  void theWatchFormSaysThatSomeoneElseHasRemovedItsWatch() {
    open("#/watches?id=brief&a=host:a");
    browser.click("#set-watch");
    browser.await("[data-watch=brief]", "1 name");
    browser.await(".result", "brief watches 1 name");

    client.send(Request.delete("/v1/watches/brief"));

    browser.await(".result", "brief has been removed");
  }

  @Test
  void theJobFormSaysThatItsMuteHasBeenLifted() {
    open("#/orders?kind=mute&id=brief&where=src%3D%3D'nobody'");
    browser.click("#preview");
    browser.click("#give");

    browser.click("[aria-label='Lift mute brief']");

    browser.await(".result", "brief has been lifted");
  }

  @Test
  void theWatchFormCanTakeAMalformedNetworkForAName() {
    open("#/watches?id=literal&a=host:203.0%2F16");
    browser.tabTo("[name=verbatim]");
    browser.press(Keys.ARROW_DOWN);
    browser.click("#set-watch");

    browser.await(".result", "literal watches 1 name");
  }

  private void saveOneLinkAndTenHeldOnes(String name) {
    client.save(lines(11, i -> line(name, name + ":" + i, LONG_AGO, i < 10 ? name : "")));
    client.send(Request.put("/v1/holds/" + name, Map.of("keep", "sensor == '" + name + "'")));
  }

  private void previewCutOfOneLink(String id, String where) {
    open("#/orders?id=" + id + "&where=" + URLEncoder.encode(where, UTF_8));
    browser.click("#preview");
    browser.await("#give", "Delete 1 link");
  }

  private void awaitANewPreviewAndNoCut(String id) {
    assertThat(browser.await(".result", "Delete 11 links")).contains("The holds have changed");
    assertThat(client.cuts()).extracting(Job::id).doesNotContain(id);
  }

  private void sendJustBeforeTheOrder(String path, Map<String, String> request) {
    browser.run(
        """
        const [path, request] = arguments;
        const realFetch = window.fetch;
        window.fetch = async (url, options) => {
          if (options.method === "PUT") {
            window.fetch = realFetch;
            const headers = { authorization: options.headers.authorization };
            if (request.method === "DELETE")
              headers["if-match"] = (await realFetch(path, { headers })).headers.get("etag");
            await realFetch(path, { ...request, headers });
          }
          return realFetch(url, options);
        };
        """,
        path,
        request);
  }
}
