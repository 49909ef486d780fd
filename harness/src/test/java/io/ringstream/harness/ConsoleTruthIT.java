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
import java.util.Map;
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

  private void paste(String list) {
    open("#/look?list=" + URLEncoder.encode(list, UTF_8));
  }
}
