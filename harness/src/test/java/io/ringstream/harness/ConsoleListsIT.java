package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.Keys.ENTER;

import io.ringstream.KnownBug;
import io.ringstream.harness.http.Request;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known names of a list are found in the shapes in which people paste and type lists. */
class ConsoleListsIT extends ConsoleFixture {
  @BeforeAll
  void saveTheLinks() {
    client.send(Request.put("/v1/realms/depot.example", Map.of("name", "depot")));
    client.send(Request.put("/v1/realms/ad.example", Map.of("name", "office")));
    client.save(
        line("host:HR-PC-22", "domain:Phish.Example")
            + line("host:laptop-7", "account:svc-backup@depot")
            + line("account:john.smith@depot", "account:o'brien@depot")
            + line("account:mary ann@depot", "account:Kim.Lee@Depot")
            + line("host:oslo/10.0.0.5", "host:203.0.113.9")
            + line("host:McAfee-srv", "host:printer")
            + line("account:john.net@depot", "account:jane.org@branch")
            + line("domain:example.xn--pxavbq", "host:printer")
            + line("domain:bad.example", "account:bob@evil.example"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HR-PC-22\nPhish.Example",
        "hxxps://Phish[.]Example/login HR-PC-22",
        "hr-pc-22\nPhish.Example"
      })
  void namesWithCapitalsAreFound(String list) {
    assertThat(entitiesIn(list)).containsOnly("host:HR-PC-22", "domain:Phish.Example");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "laptop-7\tlost\nsvc-backup\tphished",
        "- laptop-7\n• svc-backup",
        "laptop-7, svc-backup",
        "laptop-7, svc-backup, other.test",
        "[{\"type\": \"host\",\n \"value\": \"laptop-7\"},\n {\"value\": \"svc-backup\"}]"
      })
  void plainWordsAreFound(String list) {
    assertThat(entitiesIn(list)).containsOnly("host:laptop-7", "account:svc-backup@depot");
    assertThat(browser.texts("tbody tr"))
        .filteredOn(row -> row.contains("not seen"))
        .noneMatch(row -> row.contains("laptop") || row.contains("svc"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "bad\\.example",
        "bad [.] example",
        "hxxp[s]://bad[.]example/x",
        "bob[at]evil[.]example"
      })
  void aDefangedNameIsOneKnownIndicator(String name) {
    assertThat(entitiesIn(name)).hasSize(1);
    assertThat(browser.texts("tbody tr")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[\"bad.example\"]", "other.test, bad.example"})
  void aTypedListIsAList(String list) {
    open("#/look");

    browser.type("[name=a]", list, ENTER);

    browser.await("[aria-label$=known] .entity", "domain:bad.example");
  }

  @ParameterizedTest
  @ValueSource(strings = {"john.smith", "o'brien", "Mary Ann", "other.test,mary ann", "kim.lee"})
  void aUserIsFoundInItsRealm(String list) {
    assertThat(entitiesIn(list)).singleElement().asString().endsWithIgnoringCase("@depot");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TCP 10.0.0.5:49152->198.51.100.7:443",
        "alert 198.51.100.7 from inside:10.0.0.5/49152",
        "alert 198.51.100.7 to inside:10.0.0.5/22"
      })
  void anAddressInALogLineIsFoundAtItsSite(String list) {
    assertThat(entitiesIn(list)).containsOnly("host:oslo/10.0.0.5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"oslo/10.0.0.0/24", "host:203.0.113.0/24", "domain:*.example"})
  void aPatternWithASiteOrPrefixLinksToItsSearch(String pattern) {
    entitiesIn(pattern + "\nlaptop-7");

    assertThat(browser.texts(".warning a")).containsExactly(pattern);
    assertThat(browser.texts("tbody tr")).hasSize(1);
  }

  @Test
  @ExpectedToFail(value = "No index of names ignores case", withExceptions = KnownBug.class)
  void aNameInAnyMixOfCasesIsFound() {
    var found = entitiesIn("mcafee-srv");

    KnownBug.showsIn(() -> assertThat(found).containsOnly("host:McAfee-srv"));
  }

  @Test
  void aNameThatMayBeStoredInOtherCasesIsNotCalledUnseenOutright() {
    entitiesIn("mcafee-srv\n198.51.100.200");

    assertThat(browser.texts("tbody .badge")).containsExactly("not seen as spelled", "not seen");
  }

  @Test
  void anAccountIsFoundWithItsRealmInCapitals() {
    client.save(line("account:Ole.Berg@MILL", "account:MILL\\\\Admin2"));

    assertThat(entitiesIn("ole.berg@mill\nmill\\admin2"))
        .containsOnly("account:Ole.Berg@MILL", "account:MILL\\Admin2");
  }

  @Test
  void aNetworkDoesNotFindItsFirstAddress() {
    client.save(line("host:198.18.3.0", "host:198.18.3.1"));

    assertThat(entitiesIn("198.18.3.0/24\n198.18.3.1")).containsOnly("host:198.18.3.1");
  }

  @Test
  void aUserWhoIsNamedLikeADomainIsFoundInAKnownRealm() {
    assertThat(entitiesIn("john.net\nother.test")).containsOnly("account:john.net@depot");
  }

  @Test
  @ExpectedToFail(value = "Only known realms are tried", withExceptions = KnownBug.class)
  void aUserWhoIsNamedLikeADomainIsFoundInAnyRealm() {
    var found = entitiesIn("jane.org\nother.test");

    KnownBug.showsIn(() -> assertThat(found).containsOnly("account:jane.org@branch"));
  }

  @Test
  void aDomainInCapitalsIsTheOneThatABrowserWouldVisit() {
    assertThat(entitiesIn("EXAMPLE.ΟΔΟΣ\nother.test")).containsOnly("domain:example.xn--pxavbq");
  }

  @Test
  void aTagThatLooksLikeSeveralIsOfferedOnlyIfALinkHasIt() {
    client.save("{\"src\":\"t:a\",\"dst\":\"t:b\",\"tags\":[\"Doe, Jo\"]}\n");
    open("#/orders?kind=tagging&where=true");

    browser.type("[name=tag]", "case-7,keep", ENTER);

    browser.await("form.order .result", "looks like several");
    assertThat(browser.texts("#give")).isEmpty();
    open("#/orders?kind=tagging&where=true&tag=Doe,%20Jo");
    browser.click("#preview");
    browser.await("#give", "Tag ");
  }

  @Test
  void aListCanBeWatchedWithTargets() {
    entitiesIn("10.0.0.88\nnobody");
    browser.click("#watch-these");
    browser.type("form.order [name=b]", "host:vault");

    browser.type("form.order [name=id]", "vault", ENTER);

    assertThat(browser.await("form.order .result", "vault watches"))
        .doesNotContain("without a site", "without a realm", "may never match");
    assertThat(client.send(Request.get("/v1/watches/vault")).json().toString())
        .contains("host:10.0.0.88/32");
  }

  @Test
  void aUserIsWatchedInEveryRealm() {
    entitiesIn("svc-backup\nnewcomer");
    browser.click("#watch-these");
    browser.type("form.order [name=b]", "host:vault");

    browser.type("form.order [name=id]", "staff", ENTER);

    browser.await("form.order .result", "staff watches");
    assertThat(client.send(Request.get("/v1/watches/staff")).json().toString())
        .contains("account:svc-backup@*", "account:newcomer@*");
  }

  @Test
  void theReceiptNamesAUserWithoutARealm() {
    open("#/watches?id=plain&a=account:stranger");

    browser.click("#set-watch");

    assertThat(browser.await("form.order .result", "plain watches"))
        .contains("add account:stranger@*");
  }

  @Test
  void aWatchedUserAlertsInARealmThatComesLater() {
    watchAndThenSee("later", "visitor", "account:visitor@branch");

    assertThat(watchesThatAlerted()).contains("later");
  }

  @Test
  void aWatchWithTargetsAlertsForAnAddressThatComesWithASite() {
    entitiesIn("10.0.0.99\nother.test");
    browser.click("#watch-these");
    browser.type("form.order [name=b]", "host:safe");
    browser.type("form.order [name=id]", "sited", ENTER);
    browser.await("form.order .result", "sited watches");

    client.save(line("host:bergen/10.0.0.99", "host:safe"));
    client.send(Request.delete("/v1/watches/sited"));

    assertThat(watchesThatAlerted()).contains("sited");
  }

  @Test
  void aLongFeedOfDomainsIsCheckedInFull() {
    entitiesIn(IntStream.range(0, 60).mapToObj(n -> "d" + n + ".com").collect(joining("\n")));

    assertThat(browser.texts("tbody .badge")).hasSize(60).containsOnly("not seen as spelled");
  }

  @ParameterizedTest
  @CsvSource({"user, leaver, account:leaver@depot", "dotted, eve.adams, account:eve.adams@office"})
  void aWatchedUserAlertsInAKnownRealm(String id, String user, String account) {
    watchAndThenSee(id, user, account);

    assertThat(watchesThatAlerted()).containsOnlyOnce(id);
    browser.await("[data-alert]:first-child .entity", account);
  }

  @ParameterizedTest
  @CsvSource({
    "address, 10.0.0.77, host:bergen/10.0.0.77",
    "suffix, *.bücher.example., domain:www.xn--bcher-kva.example"
  })
  void aWatchedIndicatorAlertsOnceItIsKnown(String id, String indicator, String entity) {
    watchAndThenSee(id, indicator, entity);

    assertThat(watchesThatAlerted()).containsOnlyOnce(id);
    browser.await("[data-alert]:first-child .watch-id", id);
    openTheNewestAlert();
    browser.await("h2", "Connected by 1 link");
    assertThat(browser.run("return document.querySelector('[name=a]').value")).isEqualTo(entity);
  }

  @Test
  void thePathOfAPatternsAlertBeginsAtTheEntityThatMatched() {
    open("#/watches?id=c2&a=203.0.113.0/24");
    browser.type("[name=max_alerts]", "5", ENTER);
    browser.await("[data-alert]:first-child .watch-id", "c2");

    openTheNewestAlert();

    browser.await("h2", "Connected by 1 link");
  }

  @Test
  @ExpectedToFail(value = "Names wrap at any letter", withExceptions = KnownBug.class)
  void aNameWrapsOnlyBetweenItsWords() {
    client.save(line("host:fileserver01.headquarters.example", "host:warehouse"));
    lookAt("host:warehouse");
    browser.await("[aria-label=Links] .name", "fileserver01");

    var broken =
        browser.runForList(
            """
        const name = [...document.querySelectorAll("[aria-label=Links] .name")]
          .find((it) => it.textContent.includes("fileserver01"));
        name.style.width = "15ch";
        const texts = [...name.childNodes].filter((it) => it instanceof Text);
        return texts.flatMap((text) => [...text.data.matchAll(/\\w+/g)].filter((word) => {
          const range = new Range();
          range.setStart(text, word.index);
          range.setEnd(text, word.index + word[0].length);
          return range.getClientRects().length > 1;
        }).map((word) => word[0]));
        """);
    KnownBug.showsIn(() -> assertThat(broken).isEmpty());
  }

  @Test
  void aReachSaysHowFreshItIs() {
    lookAt("host:laptop-7");

    browser.click("[data-tab=Reach]");

    browser.await(".rows .stamp", "fresh");
  }

  private void watchAndThenSee(String id, String indicator, String entity) {
    entitiesIn(indicator + "\nother.test");
    browser.click("#watch-these");
    browser.type("form.order [name=id]", id, ENTER);
    browser.await("form.order .result", id + " watches");
    client.save(line(entity, "host:printer"));
    // A watch is removed only once it has been checked against every saved link.
    client.send(Request.delete("/v1/watches/" + id));
  }

  /** The page has scrolled to the form's receipt, so a pointer may not reach the link. */
  private void openTheNewestAlert() {
    browser.run("document.querySelector('a.evidence').click()");
  }

  private List<String> watchesThatAlerted() {
    return client.send(Request.get("/v1/alerts")).json().findValuesAsText("watch");
  }

  private List<String> entitiesIn(String list) {
    open("#/look?list=" + URLEncoder.encode(list, UTF_8));
    browser.await("main h2", " known");
    return browser.texts("tbody .entity");
  }
}
