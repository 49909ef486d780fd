package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static io.ringstream.harness.Handmade.lines;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Order;
import io.ringstream.api.Status;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What the console shows while a cut runs, the ring fills and nodes die. One story. */
@Tag("long")
class ConsoleInTroubleIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final int BATCH_LINKS = 10_000;
  private static final String PADDING = "ab".repeat(200);

  /** Minutes of work on padded names, so that the cut is still running when it is looked for. */
  private static final String LABORIOUS = "dst.matches('(?:.?){280}[x-z]')";

  private LocalCluster cluster;
  private Client client;
  private Browser browser;
  private int sent;

  @Test
  void showsEachTroubleAndWhatCanBeDone(@TempDir Path downloads) {
    Browser.requireInstalled();
    cluster = clusters.start(Ring.withTinyStages(3));
    client = cluster.client();
    try (var opened = new Browser(downloads)) {
      browser = opened;
      browser.open(cluster.endpoint(0).url().resolve("/") + "#token=" + cluster.token());
      browser.click("[data-view=ring]");

      showsTheStagesAndTheRate();
      showsBothGenerationsUntilACutIsCancelled();
      explainsAFullRingAndOffersAStaleAnswer();
      namesANodeThatIsDown();
      saysSoWhenItsOwnNodeIsSilent();
      assertThat(browser.errors()).isEmpty();
    }
  }

  private void showsTheStagesAndTheRate() {
    browser.await(".figure", "links/s");
    while (Ring.serving(client.status()).stages().size() < 2) {
      saveMore();
      client.summary();
    }
    browser.await(".figure", figures -> figures.getFirst().matches("(?s)Rate\\s+[1-9].*"));
    var stages = browser.await("[aria-label$=answering] tbody tr", rows -> rows.size() == 2);
    assertThat(stages.get(0)).contains("head, sealed");
    assertThat(stages.get(1)).contains("builder");
  }

  private void showsBothGenerationsUntilACutIsCancelled() {
    client.orderCut("slow", LABORIOUS);
    browser.await("[aria-label$='being built']", "For cut slow");
    browser.await("[aria-label$=answering]", "running");

    browser.click("footer.building a");
    browser.click("[aria-label='Cancel cut slow']");
    browser.await("[data-order='cut/slow']", "cancelled");
    assertThat(client.cut("slow").state()).isEqualTo(Order.State.CANCELLED);
    browser.press("3");
    browser.await("h2", "Next generation");
  }

  private void explainsAFullRingAndOffersAStaleAnswer() {
    while (sent < 3 * Ring.TINY_STAGE) {
      saveMore();
    }
    Await.until(
        "a full ring", client::status, seen -> Ring.serving(seen).state() == Status.RingState.FULL);
    browser.await(".warning", "The ring is full");
    browser.await("#pulse", "stale");

    browser.run("location.hash = '#/look?a=hub'");
    browser.await(".refusal", "The ring is full");
    browser.click(".refusal button:nth-child(2)");
    browser.await("[aria-label^='Group of'] .stamp", "stale");
  }

  private void namesANodeThatIsDown() {
    cluster.kill(2);
    browser.await("#pulse", "1 node down");
    browser.press("3");
    browser.await("[aria-label=Nodes] tbody tr:first-child", "down");
    browser.await(".warning", "Node 2 is down");
  }

  private void saysSoWhenItsOwnNodeIsSilent() {
    cluster.kill(0);
    browser.await(".refusal", "This node is silent");
    browser.await("#pulse", "no answer");
  }

  private void saveMore() {
    int first = sent;
    client.save(lines(BATCH_LINKS, i -> line("hub", PADDING + (first + i))));
    sent += BATCH_LINKS;
  }
}
