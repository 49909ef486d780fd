package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.END;
import static org.openqa.selenium.Keys.ESCAPE;

import io.ringstream.api.Holds;
import io.ringstream.api.Job;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Request;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * The console changes only what its user saw, whatever another tab does and if replies are lost.
 */
class ConsoleRevisionsIT extends ConsoleFixture {
  private static final String CHANGED = "This was changed meanwhile";

  @Test
  void aHoldThatAnotherTabWidensDuringTheQuestionIsNotLifted() {
    setHold("case", "kind=='1'");
    browser.click("[aria-label='Lift hold case']");
    String question = browser.await("dialog[open]", "Lift the hold case?");

    inAnotherTab(() -> setHold("case", "kind<='2'"));
    browser.click("#confirm");

    browser.await(".refusal", CHANGED);
    assertThat(predicateOfHold("case")).isEqualTo("kind<='2'");
    assertThat(question).contains("kind=='1'");
    browser.press(ESCAPE);
    browser.await("[data-hold=case]", "kind<='2'");
    browser.click("[aria-label='Lift hold case']");
    browser.click("#confirm");
    browser.await("[data-hold=case]", List::isEmpty);
  }

  @Test
  void aNewHoldDoesNotReplaceOneThatWasSetAfterItsPreview() {
    previewHold("twin", "kind=='3'");
    stopListing("holds");

    inAnotherTab(() -> setHold("twin", "kind=='4'"));
    browser.click("#give");

    browser.await(".refusal", CHANGED);
    assertThat(predicateOfHold("twin")).isEqualTo("kind=='4'");
  }

  @Test
  void aWatchThatIsReplacedDuringTheQuestionIsNeitherRemovedNorReplaced() {
    for (String button : List.of("[aria-label='Remove watch feed']", "#set-watch")) {
      client.send(Request.put("/v1/watches/feed", Map.of("a", List.of("host:a"))));
      open("#/watches?id=feed&a=host:mine");
      browser.click(button);
      browser.await("dialog[open]", "the watch feed?");

      client.send(Request.put("/v1/watches/feed", Map.of("a", List.of("host:a", "host:b"))));
      browser.click("#confirm");

      browser.await(".refusal", CHANGED);
      browser.await("[data-watch=feed]", "2 names");
    }
  }

  @Test
  void aViewThatIsMadeAgainDuringTheQuestionIsNotDropped() {
    client.send(Request.put("/v1/views/twice", Map.of("where", "kind == 'a'")));
    open("#/look?view=twice");
    browser.await("h2", "The graph");
    browser.click("#drop-view");
    browser.await("dialog[open]", "Drop the view twice?");

    client.send(Request.delete("/v1/views/twice"));
    client.send(Request.put("/v1/views/twice", Map.of("where", "kind == 'b'")));
    browser.click("#confirm");

    browser.await(".refusal", CHANGED);
    assertThat(client.send(Request.get("/v1/views/twice")).status()).isEqualTo(200);
  }

  @Test
  void tryingAgainAfterALostReplySucceeds() {
    previewHold("lost", "kind=='5'");
    giveAndLoseTheReply();

    browser.click(".refusal button");

    browser.await(".result", "lost is in force");
  }

  @Test
  void tryingAgainDoesNotNarrowAHoldThatAnotherTabHasWidened() {
    previewHold("retry", "kind=='6'");
    giveAndLoseTheReply();
    inAnotherTab(() -> setHold("retry", "kind=='6'||kind=='7'"));

    browser.click(".refusal button");

    browser.await(".refusal", CHANGED);
    assertThat(predicateOfHold("retry")).contains("7");
  }

  @Test
  void tryingAgainDoesNotPutBackAMuteThatWasLifted() {
    open("#/orders?kind=mute&id=retry&where=kind=='8'");
    browser.click("#preview");
    giveAndLoseTheReply();
    Await.until("the mute", client::summary, summary -> summary.mutes().contains("retry"));
    client.send(Request.delete("/v1/mutes/retry"));
    Await.until("the lifting", client::summary, summary -> !summary.mutes().contains("retry"));

    browser.click(".refusal button");

    browser.await(".refusal", CHANGED);
  }

  @Test
  void aCutThatFailsAfterTheFormWasEditedIsNamedAndCannotBeTriedAgain() {
    client.save(line("bulk", "bulk:1") + line("bulk", "bulk:2"));
    open("#/orders?kind=cut&id=bulk&where=src=='bulk'");
    browser.click("#preview");
    browser.run(
        """
        const realFetch = window.fetch;
        window.fetch = (url, options) =>
          options.method === "PUT"
            ? new Promise((_, reject) => (window.dropRequest = reject))
            : realFetch(url, options);
        """);
    browser.click("#give");
    browser.click("#confirm");
    Await.until(
        "the order", () -> (Boolean) browser.run("return 'dropRequest' in window"), it -> it);

    browser.type("[name=where]", END, " && dst=='bulk:1'");
    browser.run("dropRequest()");

    assertThat(browser.await(".result", "This node is silent"))
        .contains("what you sent earlier", "src=='bulk'", "may have been done")
        .doesNotContain("Try again", "bulk:1");
    assertThat(client.cuts()).extracting(Job::id).doesNotContain("bulk");
  }

  @Test
  void replacingAWatchSaysThatItLeavesItsView() {
    client.send(Request.put("/v1/views/inner", Map.of("where", "kind == 'rdp'")));
    var watch = Map.of("a", List.of("host:a"), "b", List.of("host:b"), "view", "inner");
    client.send(Request.put("/v1/watches/inner", watch));
    open("#/watches?id=inner&a=host:a&b=host:b");

    browser.click("#set-watch");

    assertThat(browser.await("dialog[open]", "Replace")).contains("It leaves the view inner");
  }

  @Test
  void aDoubleClickSendsOneChange() {
    for (String page : List.of("holds?keep=false", "orders?kind=tagging&tag=t&where=false")) {
      open("#/" + page + "&id=double");
      browser.click("#preview");
      browser.run(
          """
          const realFetch = window.fetch;
          const released = new Promise((resolve) => (window.release = resolve));
          window.changes = new Set();
          window.fetch = async (url, options) => {
            await released;
            if (options.method === "PUT") changes.add(options.headers["idempotency-key"]);
            return realFetch(url, options);
          };
          """);

      browser.doubleClick("#give");
      browser.run("release()");

      browser.await(".result", "double is ");
      assertThat(browser.run("return changes.size")).isEqualTo(1L);
    }
  }

  @Test
  void formsKeepTheirTextUnlessAnAddressFillsThemIn() {
    for (String page : List.of("watches", "holds", "orders")) {
      open("#/" + page);
      browser.type("textarea", "half written");

      open("#/" + page);
      assertThat(textOfForm()).isEqualTo("half written");
      open("#/" + page + "?id=another");
      assertThat(textOfForm()).isEqualTo("");
    }
  }

  @Test
  void aLinkFillsAFormInAfreshThoughAReloadKeepsItsEdits() {
    for (String page : List.of("#/orders?kind=tagging&where=false", "#/holds?keep=false")) {
      open(page);
      browser.type("textarea", END, " || true");
      browser.reload();
      assertThat(textOfForm()).isEqualTo("false || true");

      open(page);

      assertThat(textOfForm()).isEqualTo("false");
    }
    browser.run(
        "for (const page of ['orders', 'holds']) delete sessionStorage['ringstream.draft.' + page]");
  }

  @Test
  void theNetworksAndSuffixesOfAListAreWatchedToo() {
    open("#/look?list=domain:bad.example%0A203.0.113.0/24%0A*.evil.example");

    browser.click("#watch-these");
    browser.await("h2", "New watch");

    assertThat(textOfForm().toString().lines()).contains("203.0.113.0/24", "*.evil.example");
  }

  @Test
  void twoNamesOnOneLineAreBothWatched() {
    open("#/watches?id=pair&a=domain:a.example,domain:b.example");
    browser.click("#set-watch");
    browser.await(".result", "pair watches");

    client.save(line("host:victim", "domain:b.example"));

    browser.await("[data-alert]", "domain:b.example");
  }

  @Test
  void noFormIsOfferedBeforeTheRoleIsKnown() {
    browser.inAnotherTab(
        () -> {
          open("#/orders");

          assertThat(browser.await("main", "Jobs")).doesNotContain("New job");
        });
  }

  private void inAnotherTab(Runnable work) {
    browser.inAnotherTab(
        () -> {
          signIn();
          work.run();
        });
  }

  private void previewHold(String id, String keep) {
    open("#/holds?id=" + id + "&keep=" + keep);
    browser.click("#preview");
    browser.await("#give", "the hold");
  }

  private void setHold(String id, String keep) {
    previewHold(id, keep);
    browser.click("#give");
    browser.await(".result", id + " is in force");
  }

  private String predicateOfHold(String id) {
    return client.send(Request.get("/v1/holds/" + id)).as(Holds.Hold.class).keep();
  }

  private Object textOfForm() {
    return browser.run("return document.querySelector('textarea').value");
  }

  private void stopListing(String list) {
    browser.run(
        """
        const realFetch = window.fetch;
        window.fetch = (url, options) =>
          url === arguments[0] ? new Promise(() => {}) : realFetch(url, options);
        """,
        "v1/" + list);
  }

  private void giveAndLoseTheReply() {
    browser.run(
        """
        const realFetch = window.fetch;
        window.fetch = async (url, options) => {
          const reply = await realFetch(url, options);
          if (options.method !== "PUT" || !reply.ok) return reply;
          window.fetch = realFetch;
          throw new TypeError("The connection was reset.");
        };
        """);
    browser.click("#give");
    browser.await(".refusal", "may have been done");
  }
}
