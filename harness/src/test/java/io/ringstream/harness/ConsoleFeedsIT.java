package io.ringstream.harness;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ENTER;

import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With links that came in as CSV, the console finds what is stored and says what it leaves out. */
class ConsoleFeedsIT extends ConsoleFixture {
  private static final String LONG_NAME = "domain:" + "x".repeat(65) + ".example";

  @BeforeAll
  void uploadATable(@TempDir Path folder) throws IOException {
    String table =
        """
        src,dst,time,kind
        c2-server.example,host:WS01.corp.local,2026-01-01T00:00:00Z,dns
        host:c2,2001:db8::1,2026-01-01T00:00:00Z,dns
        host:comment,CORP\\ann,2026-01-01T00:00:00Z,dns
        host:hub,host:left,2026-01-01T00:00:00Z,dns
        host:hub,host:right,2026-03-01T00:00:00Z,logon
        host:hub,host:10.1.2.3,2026-03-01T00:00:00Z,logon
        host:printer,%s,2026-01-01T00:00:00Z,dns
        """;
    browser.choose(
        "[type=file]", Files.writeString(folder.resolve("links.csv"), table.formatted(LONG_NAME)));
    browser.await(".result", "7 links");
  }

  @ParameterizedTest
  @CsvSource({
    "C2-SERVER.EXAMPLE, c2-server.example",
    "c2-server[.]example, c2-server.example",
    "hxxps://C2-Server[.]example:8443/gate, c2-server.example",
    "ws01.corp.local, host:WS01.corp.local",
    "2001:0DB8::0001, 2001:db8::1",
    "corp\\Ann, CORP\\ann"
  })
  void aStoredNameIsKnownOnce(String indicator, String entity) {
    assertThat(check(indicator + "\nother.test")).isEqualTo("1 of 2 indicators known");
    assertThat(browser.texts("tbody .entity")).containsExactly(entity);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "indicator,comment\nnope.example,C2",
        "indicator;role\nnope.example;C2",
        "# ioc_value,description\n\"nope.example\",\"like c2-server.example,\nor C2\"",
        "first_seen\tdomain\tnotes\n2026-01-01\tnope.example\tC2",
        "indicator,comment\nnope.example,loader, C2",
        "[{\"value\": \"nope.example\", \"tags\": [\"C2\"], \"comment\": \"C2\"}]"
      })
  void aRemarkIsNoIndicator(String feed) {
    assertThat(check(feed)).isEqualTo("0 of 1 indicator known");
    browser.await(".note", "were not read");
  }

  @Test
  void aFeedOfMegabytesIsCheckedToItsLastRowAndOutlastsAReload() {
    String rows =
        IntStream.range(0, 2399)
            .mapToObj(n -> "d%d.example,\"%s\"\n".formatted(n, words(n, 80)))
            .collect(joining());

    assertThat(check("indicator,description\n" + rows + "c2-server.example,last"))
        .isEqualTo("1 of 2,400 indicators known");
    assertThat(browser.address().length()).isLessThan(200);
    browser.reload();
    browser.await("main h2", "1 of 2,400");
  }

  @Test
  void aTextWithTooManyWordsIsRefused() {
    pasteList(
        IntStream.range(0, 2400)
            .mapToObj(n -> "d" + n + ".example," + words(n, 80))
            .collect(joining("\n")));

    browser.await("[aria-label=Indicators]", "Nothing was checked");
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET", "PUT"})
  void aWatchIsSetAndItsSecretShownThoughThePageWasLeft(String slowMethod) {
    String hook = cluster.endpoint(0).url().resolve("/hook") + "/";
    client.send(Request.put("/v1/webhook-prefixes", Map.of("prefixes", List.of(hook))));
    open("#/watches?a=host:nobody&id=left-" + slowMethod);
    browser.run(
        """
        const [method, realFetch] = [arguments[0], window.fetch];
        const line = new Promise((resolve) => addEventListener("hashchange", resolve));
        window.fetch = async (url, options) => {
          if (options.method === method && url.includes("watches/left")) {
            location.hash = "#/ring";
            await line;
          }
          return realFetch(url, options);
        };
        """,
        slowMethod);
    browser.type("[name=webhook]", hook, ENTER);

    assertThat(browser.await("body > .earlier", "left-" + slowMethod + " watches 1 name"))
        .contains("signed with");
    assertThat(client.send(Request.get("/v1/watches")).json().findValuesAsText("id"))
        .contains("left-" + slowMethod);
  }

  @Test
  void aWatchOnAGroupShowsItsRuleAndItsAlertTheSize() {
    client.send(Request.put("/v1/watches/case", Map.of("group_of", "host:left")));
    open("#/watches");

    browser.await("[data-watch=case]", "the group of host:left, at most every 60 s");
    browser.await("[data-alert]", "In a group of 4");
    client.send(Request.delete("/v1/watches/case"));
  }

  @Test
  void aFilterWhoseQuestionFailsShowsNoOldFigures() {
    lookAt("host:hub");
    browser.await("#drawn", "4 drawn");
    browser.await(".facts", "Links");
    browser.run(
        """
        window.realFetch = window.fetch;
        window.fetch = async (url, options) =>
          url.includes("where=")
            ? Response.json({ code: "internal", detail: "It broke." }, { status: 500 })
            : realFetch(url, options);
        """);
    browser.type(".filter [name=from]", "2026-02-01", ENTER);

    browser.await("main", "It broke.");
    assertThat(browser.texts("#drawn, .facts, " + LINKS)).isEmpty();

    browser.run("window.fetch = window.realFetch");
    browser.click("#clear-filter");
    browser.await("#drawn", "4 drawn");
    browser.await(".facts", "Links");
  }

  @Test
  void aSearchKeepsTheFilterAndSaysThatItDoesNotApply() {
    open("#/look?a=host:hub&from=2026-02-01");
    browser.await("#drawn", "3 drawn");
    browser.run("document.querySelector('[name=a]').value = ''");
    browser.type("[name=a]", "10.1.2.0/24", ENTER);

    browser.await(".warning", "Your filter does not apply");
    browser.click("tbody .entity");
    browser.await(".facts", "in the filter");
  }

  @Test
  void theCanvasSaysThatItsFilesLackHiddenEntities() {
    open("#/look?a=host:hub&pick=host:left");
    browser.click("#hide");

    browser.await(".note", "Saved files leave out 1 hidden entity");
  }

  @Test
  void aLongNameInAnAlertLeavesEveryRowsLinksInView() {
    client.send(Request.put("/v1/watches/long", Map.of("a", List.of(LONG_NAME))));
    browser.inWindowOf(
        1280,
        800,
        () -> {
          open("#/watches");
          browser.await("[data-alert] .hint", "xxx");
          assertThat(
                  browser.run(
                      """
                      const box = document.querySelector("[aria-label=Alerts] .scroll");
                      return box.scrollWidth - box.clientWidth;
                      """))
              .isEqualTo(0L);
        });
  }

  private static String words(int row, int count) {
    return IntStream.range(0, count)
        .mapToObj(n -> "word" + (row * count + n))
        .collect(joining(" "));
  }

  /** Returns the title of the answer. */
  private String check(String list) {
    pasteList(list);
    return browser.await("main h2", " known");
  }
}
