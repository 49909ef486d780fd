package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static io.ringstream.harness.Handmade.lines;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ENTER;

import io.ringstream.api.Job;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** A desk's first day in a real browser: its first logs, a watch and a hold. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleDeskIT extends ConsoleFixture {
  private static final String HOSTILE = "domain:<img src=x onerror=alert(1)>\u202e.example";
  private static final String HOSTILE_ON_SCREEN = HOSTILE.replace("\u202e", "‹U+202E›");
  private static final String ALERTS = "[aria-label=Alerts] tbody tr";

  @Override
  void signIn() {
    browser.open(Script.run("console", "--dir", cluster.dir()).output().strip());
    browser.await("#pulse", "fresh");
  }

  @Test
  @org.junit.jupiter.api.Order(1)
  void anEmptyClusterSaysHowToSendLogsAndTakesAChosenOrDroppedFile(@TempDir Path dir)
      throws IOException {
    browser.await(".command", "ringstream send");
    String zeek =
        """
        {"ts":1767225600.1,"id.orig_h":"10.1.2.3","id.resp_h":"10.0.0.53","query":"example.com"}
        """;
    Path log = Files.write(dir.resolve("dns.log.gz"), Handmade.gzip(zeek.getBytes(UTF_8)).array());

    browser.choose(".drop input", log);
    browser.await(".preview", "read as Zeek, gave 1 link");
    drop("notes <b>.txt", "call Ann");
    browser.await(".warning", "notes <b>.txt does not show its format");
    drop("links.json", line("host:10.1.2.3", "account:ann"));
    browser.await(".preview", "links.json, read as Links as JSON, gave 1 link");
    browser.screenshot("empty");

    browser.click("#show-graph");
    browser.await("h2", "Largest groups");
    assertThat(client.connected("account:ann", "domain:example.com")).isTrue();
    assertThat(client.summary().links()).isEqualTo(2);
  }

  @Test
  void aWatchIsSetAndItsAlertShowsOnEveryPageAndOpensItsPath() throws IOException {
    client.send(
        Request.put("/v1/webhook-prefixes", Map.of("prefixes", List.of("http://127.0.0.1:1/"))));
    open("#/watches");
    type("[name=a]", "# a feed", ENTER, HOSTILE_ON_SCREEN, ENTER, "domain:quiet.example");
    type("[name=b]", "host:10.0.0.7");
    type("[name=webhook]", "http://127.0.0.1:1/private");
    type("[name=id]", "crown-jewels", ENTER);
    browser.await(".preview", "crown-jewels watches 2 names");
    browser.click("[data-view=holds]");

    client.save(
        line(HOSTILE, "host:10.9.9.9", Instant.EPOCH, "") + line("host:10.9.9.9", "host:10.0.0.7"));

    browser.await("#unseen .badge", found -> found.equals(List.of("1")));
    browser.click("[data-view=watches]");
    assertThat(browser.await(ALERTS, "crown-jewels")).contains(HOSTILE_ON_SCREEN, "host:10.0.0.7");
    assertThat(browser.await("[data-watch=crown-jewels]", "failing")).doesNotContain("private");
    browser.await("#unseen .badge", List::isEmpty);
    browser.screenshot("watches");
    browser.click(ALERTS + " .evidence");
    browser.await("h2", "Connected by 2 links");

    open("#/watches");
    browser.click("[aria-label='Remove watch crown-jewels']");
    browser.click("#confirm");
    browser.await("[data-watch=crown-jewels]", List::isEmpty);
  }

  @Test
  void olderAlertsAreOnFurtherPages() {
    List<String> names = IntStream.range(0, 60).mapToObj("many:%02d"::formatted).toList();
    client.save(lines(names.size(), i -> line(names.get(i), "many:hub")));
    client.send(Request.put("/v1/watches/many", Map.of("a", names)));
    open("#/watches");

    browser.await(ALERTS, rows -> rows.size() == 50 && rows.getFirst().contains("many:59"));
    browser.click("#next-page");
    browser.await(ALERTS, rows -> !rows.isEmpty() && rows.getFirst().contains("many:09"));
    browser.click("#previous-page");
    browser.await(ALERTS, "many:59");
  }

  @Test
  void aHoldIsPreviewedAndSetAndSparesItsLinksUntilItIsLifted() throws IOException {
    client.save(
        line("h:a", "h:b", Instant.EPOCH, "held", "case-9")
            + line("h:c", "h:d", Instant.EPOCH, "held"));
    open("#/holds");
    type("[name=keep]", "'case-9' in tags && src != '<b>'");
    type("[name=id]", "case-9", ENTER);
    browser.await(".preview", "Keeps 1 link of");
    browser.click("#give");
    browser.await("[data-hold=case-9]", "'case-9' in tags && src != '<b>'");
    browser.screenshot("holds");
    assertThat(cut("while-held").dropped()).isEqualTo(1);
    assertThat(client.connected("h:a", "h:b")).isTrue();

    browser.click("[aria-label='Lift hold case-9']");
    browser.click("#confirm");

    browser.await(".note", "No hold is in force");
    assertThat(cut("after-lifting").dropped()).isEqualTo(1);
  }

  @Test
  void aLiftDoesNotUndoAHoldThatWasSetAgainWhileItWasOnItsWay() {
    client.send(Request.put("/v1/holds/again", Map.of("keep", "false")));
    open("#/holds");
    browser.run(
        """
        const realFetch = window.fetch;
        window.fetch = async (url, options) => {
          if (options.method === "DELETE") {
            window.fetch = realFetch;
            const headers = { authorization: options.headers.authorization };
            await realFetch(url, { method: "PUT", headers, body: '{"keep":"false"}' });
          }
          return realFetch(url, options);
        };
        """);

    browser.click("[aria-label='Lift hold again']");
    browser.click("#confirm");

    browser.await(".refusal", "This was changed meanwhile");
    assertThat(client.send(Request.get("/v1/holds/again")).status()).isEqualTo(200);
    client.sendWithRevision(Request.delete("/v1/holds/again"));
  }

  private Job cut(String id) {
    client.jobCut(id, "sensor == 'held'");
    return client.awaitCut(id, Client::hasEnded);
  }

  private void type(String field, CharSequence... keys) {
    browser.click(field);
    browser.press(keys);
  }

  private void drop(String name, String text) {
    browser.run(
        """
        const dataTransfer = new DataTransfer();
        dataTransfer.items.add(new File([arguments[1]], arguments[0]));
        document.querySelector(".drop").dispatchEvent(new DragEvent("drop", { dataTransfer }));
        """,
        name,
        text);
  }
}
