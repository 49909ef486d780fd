package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static io.ringstream.harness.Handmade.lines;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ENTER;
import static org.openqa.selenium.Keys.TAB;

import com.google.common.hash.Hashing;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The console keeps out of an analyst's way, and offers each role only what it may do. */
class ConsoleEverydayIT extends ConsoleFixture {
  private static final Instant NOON = Instant.parse("2026-03-01T12:00:00Z");
  private static final String DOMAIN = "domain:update-check.example";
  private static final String LAPTOP = "host:10.2.0.4";
  private static final String ACCOUNT = "account:svc-backup@depot";
  private static final String SERVER = "host:10.5.0.5";
  private static final String FAR_END = "domain:app166.depot.example";

  @BeforeAll
  void saveTheLinks() {
    List<String> path = List.of(DOMAIN, LAPTOP, ACCOUNT, SERVER, FAR_END);
    client.save(lines(4, i -> line(path.get(i), path.get(i + 1), NOON, "tap")));
  }

  @Test
  void aViewerIsOfferedNoChange() {
    put("holds/seen", Map.of("keep", "false"));
    put("watches/seen", Map.of("a", List.of("nobody")));
    as(
        "viewer",
        Map.of(),
        () -> {
          for (String page : List.of("orders", "holds", "watches")) {
            open("#/" + page);
            browser.await("main form", List::isEmpty);
            browser.await("[data-hold=seen], [data-watch=seen]", "seen");
            assertThat(browser.texts("main button")).allMatch("Names"::equals);
          }
          open("#/look?from=2026-01-01&a=" + LAPTOP);
          browser.await(
              "main",
              page -> page.getFirst().contains("Collapse") && !page.getFirst().contains("…"));
        });
  }

  @Test
  void aHunterTagsAndChangesOnlyItsOwnWatchesAndViews() {
    put("watches/theirs", Map.of("a", List.of("nobody")));
    put("views/theirs", Map.of("where", "kind == 'none'"));
    as(
        "hunter",
        Map.of("tag_prefix", "hunt-"),
        () -> {
          open("#/orders?kind=cut&where=true");
          browser.await(".choices label", List.of("Tagging")::equals);
          type("tag", "7", ENTER);
          browser.click("#give");
          browser.await("[data-order^='tagging/']", "hunt-7");

          open("#/watches?a=nobody&id=mine");
          browser.await("[data-watch=theirs] button", List.of("Names")::equals);
          browser.click("#set-watch");
          browser.await("[data-watch=mine] button", List.of("Names", "Remove")::equals);
          assertThat(browser.texts("[data-watch=mine] .name")).containsExactly("hunter");

          open("#/look?view=theirs");
          browser.await("#view-predicate:not(:has(button))", "belongs to admin");
          browser.run("location.hash = arguments[0]", "#/look?from=2026-01-01&a=" + LAPTOP);
          browser.awaitOnCanvas(DOMAIN, LAPTOP, ACCOUNT);
          browser.click("#make-view");
          browser.press("mine", ENTER);
          browser.await("#view-predicate", "belongs to hunter");
          browser.await("h2", "Group of 5 entities");
          browser.click("#drop-view");
          browser.click("#confirm");
          Await.until(
              "the view to go",
              () -> client.send(Request.get("/v1/views/mine")).status(),
              status -> status == 404);
        });
  }

  @Test
  void theFormForAHoldMarksASlipAndWarnsOfNoMatch() {
    open("#/holds?id=slip&keep=kind%3D%3Ddns");
    browser.click("#preview");
    browser.await(".refusal", "write \"dns\"");
    assertThat(browser.texts(".fault mark")).containsExactly("d");

    open("#/holds?id=slip&keep=kind%3D%3D'dns'");
    browser.click("#preview");
    browser.await(".preview .warning", "It matches no");
  }

  @Test
  void bothTimesAreTypedWithoutLosingTheFocus() {
    for (String other : List.of("", "&b=" + SERVER)) {
      open("#/look?a=" + LAPTOP + other);

      type("from", "2026-03-01T11:00:00Z", TAB, "2026-03-01 13:45", ENTER);

      browser.await("#clear-filter", "Clear");
      assertThat(browser.address()).contains("from=2026-03-01T11:00:00Z&to=2026-03-01T13:45:00Z");
      assertThat(browser.texts("[name=to]:focus")).hasSize(1);
    }
  }

  @Test
  void aPathFitsASmallWindowAndOutlastsAnotherLookUp() {
    browser.inWindowOf(
        1280,
        800,
        () -> {
          open("#/look?a=" + DOMAIN + "&b=" + FAR_END);
          browser.click("#on-canvas");
          browser.await("#drawn", "5 drawn");
          browser.awaitOnCanvas(DOMAIN, LAPTOP, ACCOUNT, SERVER, FAR_END);
          assertThat(
                  browser.run(
                      """
        const cy = document.querySelector(".canvas").cytoscape;
        const { x1, x2 } = cy.elements().renderedBoundingBox();
        return x1 >= 0 && x2 <= cy.width();
        """))
              .isEqualTo(true);

          browser.run("document.getElementById('drawn').remove()");
          browser.click(".question .primary");
          assertThat(browser.await("#drawn", "drawn")).contains("5 drawn");
        });
  }

  @Test
  void aSharedAddressKeepsThePickedEdgeAndTheReach() throws IOException {
    lookAt(LAPTOP);
    awaitTheChartThatMovesTheTabs();
    browser.click("[data-tab=Reach]");
    browser.click("[name=directed]");
    browser.await(".tab .note", "It reaches 2 entities");
    browser.clickOnCanvas(ACCOUNT, true);
    browser.await("[aria-label=Links] footer", LAPTOP + " and " + ACCOUNT);

    browser.open(browser.address());

    browser.await("[aria-label=Links] footer", LAPTOP + " and " + ACCOUNT);
    browser.await(".tab .note", "It reaches 2 entities");
    awaitTheChartThatMovesTheTabs();
    assertThat(rowsOf("reach.csv"))
        .containsExactly(
            "entity,hops,via", LAPTOP + ",0,", ACCOUNT + ",1," + LAPTOP, SERVER + ",2," + ACCOUNT);
  }

  @Test
  void aSearchIsExported() throws IOException {
    open("#/look?q=10.0.0.0/8");

    assertThat(rowsOf("search.csv"))
        .map(row -> row.substring(0, row.indexOf(',')))
        .containsExactlyInAnyOrder("entity", LAPTOP, SERVER);
  }

  @Test
  void aListsHeaderAndBracketsAreNoIndicatorsAndAUserIsFoundInItsRealm() throws IOException {
    String hash = "d41d8cd98f00b204e9800998ecf8427e";
    for (String list :
        List.of(
            "type,indicator\r\nuser,svc-backup\r\nmd5,%s",
            "[\n  \"svc-backup\",\n  \"%s\"\n]",
            "{\"source\": \"feed\", \"iocs\": [\"svc-backup\", \"%s\"]}")) {
      open("#/look?list=" + URLEncoder.encode(list.replace("%s", hash), UTF_8));

      browser.await("h2", "1 of 2 indicators known");
    }
    List<String> rows = rowsOf("indicators.csv");
    assertThat(rows.get(0)).isEqualTo("indicator,entity,group,size,known");
    assertThat(rows.get(1)).startsWith("svc-backup," + ACCOUNT).endsWith(",5,known");
    assertThat(rows.get(2)).isEqualTo(hash + ",,,0,not seen");
  }

  @Test
  void aWatchShowsItsNamesAndItsLongIdLeavesRoomForAlerts() {
    String id = "long".repeat(30);
    put("watches/" + id, Map.of("a", List.of(DOMAIN), "b", List.of(SERVER)));
    open("#/watches");
    browser.await("[data-alert]", DOMAIN);

    assertThat(
            browser.run(
                "return [...document.querySelectorAll('.scroll')].every(it => it.scrollWidth <= it.clientWidth)"))
        .isEqualTo(true);
    browser.click("[aria-label='Names of watch " + id + "']");
    browser.await("dialog[open] pre", List.of(DOMAIN, SERVER)::equals);
  }

  @Test
  void aRefusalUsesThePagesWords() {
    open("#/look?q=10.1.2.0/99");
    browser.await(".refusal", "The search matches no name");

    open("#/watches?a=nobody&id=refused");
    type("view", "any", ENTER);
    browser.await(".refusal", "A view needs targets in “Targets”.");
  }

  @Test
  void aUserWhoWasNotLookedForInEveryRealmIsNotCalledUnseen() {
    String list = lines(50, i -> "word" + i + "\n") + "svc-backup";
    open("#/look?list=" + URLEncoder.encode(list, UTF_8));

    assertThat(browser.await("tbody tr", "svc-backup")).contains("partly checked");
  }

  private void awaitTheChartThatMovesTheTabs() {
    browser.await(".chart", "drag to filter");
  }

  private void as(String role, Map<String, String> limits, Runnable work) {
    String secret = "rs_" + sha256(role);
    put("tokens/" + role, Map.of("role", role, "sha256", sha256(secret)));
    put("token-limits/" + role, limits);
    open("#token=" + secret);
    try {
      work.run();
    } finally {
      signIn();
    }
  }

  private static String sha256(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString();
  }

  private void put(String path, Map<String, ?> body) {
    assertThat(client.send(Request.put("/v1/" + path, body)).status()).isLessThan(300);
  }

  private void type(String field, CharSequence... keys) {
    browser.click("main [name=" + field + "]");
    browser.press(keys);
  }

  private List<String> rowsOf(String file) throws IOException {
    return Files.readString(download(file)).replace("\"", "").lines().toList();
  }
}
