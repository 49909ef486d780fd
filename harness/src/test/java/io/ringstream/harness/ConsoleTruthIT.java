package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The console claims no more than it knows. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleTruthIT extends ConsoleFixture {
  @Test
  @Order(1)
  void anUploadInDoubtSaysSoAndCountsOnceIfItIsChosenAgain(@TempDir Path dir) throws IOException {
    Path file = Files.writeString(dir.resolve("links.json"), line("host:a", "host:b"));
    browser.await(".drop", "Drop log files");
    browser.run(
        """
        const realFetch = window.fetch;
        let tries = 0;
        const refuse = (code, status) => Response.json({ code, status }, { status });
        window.fetch = async (url, options) => {
          if (!url.startsWith("v1/links") || ++tries > 3) return realFetch(url, options);
          if (tries > 1) return refuse("backpressure", 429);
          await realFetch(url, options);
          return refuse("unavailable", 503);
        };
        """);

    browser.choose(".drop input", file);
    assertThat(browser.await(".refusal", "This node is busy"))
        .contains("may have been done", "Try again")
        .doesNotContain("Nothing was done");
    browser.choose(".drop input", file);
    browser.await(".preview", "gave 1 link");

    assertThat(client.summary().links()).isEqualTo(1);
  }

  /** The first page still takes files, as it has not been left. */
  @Test
  @Order(2)
  void anUploadShowsItsWarnings(@TempDir Path dir) throws IOException {
    String inSeconds = "{\"src\":\"host:a\",\"dst\":\"host:b\",\"time\":1767225600}";

    browser.choose(".drop input", Files.writeString(dir.resolve("seconds.json"), inSeconds));

    browser.await(".warning", "1970");
  }

  @Test
  void anIndicatorWhoseLinksAreMutedIsNotCalledUnseen() {
    client.save(line("host:10.7.7.7", "domain:muted.example"));
    client.send(Request.put("/v1/mutes/noise", Map.of("where", "src == 'host:10.7.7.7'")));
    Await.until("the mute", client::summary, summary -> summary.mutes().contains("noise"));

    paste("muted.example\nhost:a");

    assertThat(browser.await("tbody tr", "muted.example")).doesNotContain("not seen");
    browser.await(".warning", "Links muted by noise");
  }

  @Test
  void aPastedAddressIsFoundAtItsSiteAndAnAccountByItsRealmsName() {
    client.send(Request.put("/v1/realms/ad.yard.example", Map.of("name", "yard")));
    client.save(line("account:ole@yard", "host:oslo/10.44.0.5"));

    paste("10.44.0.5\nole@ad.yard.example");

    browser.await("tbody tr", "host:oslo/10.44.0.5");
    browser.await("tbody tr", "account:ole@yard");
  }

  @Test
  void knownNamesInRowsWithoutQuotesAreFound() {
    Map<String, String> entities =
        Map.of(
            "account:root,compromised", "account:root",
            "host:laptop-7,bad.example", "host:laptop-7",
            "account:system@nt authority,host:10.1.2.3", "account:system@nt authority",
            "CORP\\John Smith,10.1.2.3", "account:john smith@corp",
            "ann/CORP.LOCAL", "account:ann@corp",
            "domain:dot.example.", "domain:dot.example",
            "host:10.1.2.4:443", "host:10.1.2.4",
            "user:ann,203.0.113.9", "user:ann",
            "10.1.2.5|443", "host:10.1.2.5",
            "account:doe, jane@corp", "account:doe, jane@corp");
    entities.values().forEach(entity -> client.save(line(entity, "rows")));

    paste(String.join("\n", entities.keySet()));

    assertThat(browser.await("tbody .entity", found -> !found.isEmpty()))
        .containsExactlyInAnyOrderElementsOf(entities.values());
  }

  @Test
  void indicatorsThatAreNotKnownYetAreWatchedAsTheLogsWillSpellThem() {
    paste("domain:Evil.Example\nhost:2001:0DB8::0001\naccount:CORP\\Bob\naccount:eve@corp phished");

    browser.click("#watch-these");
    browser.await("h2", "New watch");

    assertThat(browser.run("return document.querySelector('textarea').value").toString().lines())
        .contains(
            "domain:evil.example", "host:2001:db8::1", "account:bob@corp", "account:eve@corp");
  }

  @Test
  void namesWithCommasAndPlainWordsAreWatchedInEveryReading() {
    paste("account:cn=eve,ou=staff\nhost:printer;floor-2\nlaptop-7\nuser:bob\nhost:a\thigh");

    browser.click("#watch-these");
    browser.await("h2", "New watch");

    assertThat(browser.run("return document.querySelector('textarea').value").toString().lines())
        .contains("account:cn=eve,ou=staff", "host:printer;floor-2", "host:laptop-7", "user:bob")
        .noneMatch(name -> name.contains("\t"));
  }

  @Test
  void aSearchSaysSoIfItsGroupsAreOfALaterWatermark() {
    client.save(line("found:1", "x") + line("found:2", "x"));
    open("#/watches");
    browser.run(
        """
        const realFetch = window.fetch;
        window.fetch = async (url, options) => {
          if (url.startsWith("v1/lookup")) {
            const body = '{"src":"found:3","dst":"x"}';
            const headers = { authorization: options.headers.authorization };
            await realFetch("v1/links", { method: "POST", headers, body });
          }
          return realFetch(url, options);
        };
        location.hash = "#/look?q=found:";
        """);

    browser.await("main", "and their groups are those at");
  }

  @Test
  void aCsvOfLinksLoadsAgainAsTheSameEntities() throws IOException {
    client.save(line("csv:one", "csv:two  spaces\u202e"));
    lookAt("csv:one");
    browser.await(LINKS, "csv:two");
    long entities = client.summary().entities();
    long links = client.summary().links();

    client.send(Request.links(Files.readString(download("links.csv"))).with("format", "csv"));

    assertThat(client.summary().links()).isEqualTo(links + 1);
    assertThat(client.summary().entities()).isEqualTo(entities);
  }

  @Test
  void knownNamesAreFoundInProseAndInOtherSpellings() {
    client.save(line("host:10.8.2.3", "domain:prose.example"));
    client.save(line("host:10.8.2.3", "domain:xn--bcher-kva.example"));
    for (String text :
        List.of(
            "It beaconed to other.test (10.8.2.3).",
            "prose.example: the C2 of 9.9.9.9",
            "2026-01-01,ip=10.8.2.3,https://feed.test/ref",
            "IP:10.8.2.3",
            "010.008.002.003",
            "prose(dot)example",
            "||prose.example^",
            "https://bücher.example/login")) {
      paste("9.9.9.8");
      browser.await("main h2", "0 of 1 ");
      paste(text);
      browser.await("main h2", "1 of ");
    }
  }

  @Test
  void aWordIsLookedUpWithAndWithoutItsKeyAndPunctuation() {
    client.save(line("host:2606:4700:10::", "account:cn=web.corp.example"));
    client.save(line("host:2001:db8:7::1", "account:carol@corp"));
    for (String text :
        List.of(
            "['2606:4700:10::', '9.9.9.9']",
            "other.test (2606:4700:10::).",
            "cn=web.corp.example",
            "other.test beaconed to 2001:db8:7::1.",
            "IP:2001:db8:7::1",
            "src=9.9.9.9 user=carol@corp.example",
            "other.test was used by CORP\\carol.")) {
      paste("9.9.9.8");
      browser.await("main h2", "0 of 1 ");
      paste(text);
      browser.await("main h2", "1 of ");
    }
  }

  @Test
  void aQuotedCellIsLookedUpWhole() {
    client.save(line("Smith J.R.Jones!", "web server.corp.example"));

    paste("\"Smith J.R.Jones!\"\n9.9.9.7,\"web server.corp.example\"");

    browser.await("main h2", "2 of ");
  }

  @Test
  void aStrayQuoteHidesNoQuotedCellAfterIt() {
    client.save(line("Miller, J", "account:miller, jo@corp") + line("(lab), east", "Miller, J"));

    paste(
        """
        9.9.9.7,5" disk,"Miller, J",3" tape
        9.9.9.7,"open,"account:miller, jo@corp"
        9.9.9.7,(5)" disk,"(lab), east"
        """);

    browser.await("main h2", "3 of 4 ");
  }

  @Test
  void halfACharacterDoesNotFailAList() {
    client.save(line("host:10.3.0.1", "host:10.3.0.2"));

    paste("10.3.0.1 ‹U+D800›");

    browser.await("main h2", "1 of 1 ");
  }

  @Test
  void noReadingOfALongListIsLeftOut() {
    client.save(line("user:u1999", "host:10.4.0.1"));

    paste(
        IntStream.range(0, 2000)
            .mapToObj("c%1$d.test a:%1$d b:%1$d c:%1$d d:%1$d user:u%1$d"::formatted)
            .collect(Collectors.joining("\n")));

    browser.await("main h2", "1 of 2,001 ");
  }

  @Test
  void anAnswerAboutABareNameMentionsItsTwinWithAPrefix() {
    client.save(line("host:10.6.0.1", "host:10.6.0.2"));
    client.save(line("10.6.0.1", "10.6.0.9"));

    open("#/look?a=10.6.0.1&b=host:10.6.0.2");

    browser.await(".warning", "host:10.6.0.1 is known too");
  }

  @Test
  void aHoldTakesANameAsItIsShown() {
    client.save(line("host:10.5.0.1", "domain:\u202egnp.example"));
    open("#/holds?id=shown");

    browser.run(
        "document.querySelector('[name=keep]').value = 'dst == \"domain:‹U+202E›gnp.example\"'");
    browser.click("#preview");

    browser.await(".preview", "Keeps 1 link");
  }

  private void paste(String list) {
    open("#/look?list=" + URLEncoder.encode(list, UTF_8));
  }
}
