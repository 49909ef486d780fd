package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static io.ringstream.harness.Handmade.lines;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Job;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Io;
import io.ringstream.harness.http.Request;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What the console shows while a cut runs, the disks fill and nodes die. One story. */
@Tag("long")
class ConsoleInTroubleIT extends ConsoleFixture {
  private static final int BATCH_LINKS = 10_000;
  private static final String PADDING = "ab".repeat(200);

  /** Minutes of work on padded names, so that the cut is still running when it is looked for. */
  private static final String LABORIOUS = "dst.matches('(?:.?){280}[x-z]')";

  private int sent;

  @Override
  ClusterSpec spec() {
    return Ring.withTinyStages(3).withSetting("disk-limit=96m");
  }

  @Test
  void showsEachTroubleAndWhatCanBeDone() {
    browser.click("[data-view=ring]");

    showsTheStagesAndTheRate();
    showsBothGenerationsUntilACutIsCancelled();
    saysWhichHoldCancelledACut();
    explainsAFullDiskAndStillAnswers();
    offersAStaleAnswerWhenTheRingIsBehind();
    namesANodeThatIsDown();
    namesBothNodesWithoutAController();
    saysSoWhenItsOwnNodeIsSilent();
  }

  private void showsTheStagesAndTheRate() {
    browser.await(".figure", "links/s");
    while (Ring.retiredStages(client.status()) < 4) {
      saveMore();
      client.summary();
    }
    browser.await(".figure", figures -> figures.getFirst().matches("(?s)Rate\\s+[1-9].*"));
    var stages = browser.await("[aria-label$=answering] tbody tr", rows -> rows.size() == 1);
    assertThat(stages.getFirst()).contains("builder");
    browser.await("footer.forest", "retired stages");
    browser.await(".generation", "% on disk");
    browser.await("[aria-label=Nodes] tbody", "head");
  }

  private void showsBothGenerationsUntilACutIsCancelled() {
    client.jobCut("slow", LABORIOUS);
    browser.await("[aria-label$='being built']", "For cut slow");
    browser.await("[aria-label$=answering]", "running");

    browser.click("footer.building a");
    browser.click("[aria-label='Cancel cut slow']");
    browser.await("[data-order='cut/slow']", "cancelled");
    assertThat(client.cut("slow").state()).isEqualTo(Job.State.CANCELLED);
    browser.press("3");
    browser.await("h2", "Next generation");
  }

  private void saysWhichHoldCancelledACut() {
    client.jobCut("overtaken", LABORIOUS);
    client.send(Request.put("/v1/holds/case-4", Map.of("keep", "false")));
    client.sendWithRevision(Request.delete("/v1/holds/case-4"));
    browser.press("2");
    browser.await("[data-order='cut/overtaken']", "The hold case-4 was set");
    browser.press("3");
    browser.await("h2", "Next generation");
  }

  private void explainsAFullDiskAndStillAnswers() {
    Path ballast = cluster.data(1).resolve("ballast");
    Io.run(() -> Files.write(ballast, new byte[96 << 20]));
    browser.await(".warning", "The disk of node 1 is full");

    browser.run("location.hash = '#/look?a=hub'");
    browser.await("[aria-label^='Group of'] .stamp", "fresh");
    Io.run(() -> Files.delete(ballast));
  }

  /** A ring does not stay behind for long enough, so the page is given such replies directly. */
  private void offersAStaleAnswerWhenTheRingIsBehind() {
    browser.run(
        """
        window.realFetch = window.fetch;
        const refusal = { code: "ring_behind", status: 503, title: "Behind" };
        window.fetch = async (url, options) => {
          if (url.includes("allow_stale=false")) return Response.json(refusal, { status: 503 });
          const reply = await window.realFetch(url, options);
          return reply.ok && url.includes("allow_stale=true")
            ? Response.json({ ...(await reply.json()), stale: true })
            : reply;
        };
        location.hash = "#/look?a=" + "ab".repeat(200) + "0";
        """);
    browser.await(".refusal", "The ring is behind");
    browser.await("#pulse", "stale");
    browser.click(".refusal button:nth-child(2)");
    browser.await("[aria-label^='Group of'] .stamp", "stale");
    browser.run("window.fetch = window.realFetch");
  }

  private void namesANodeThatIsDown() {
    cluster.kill(2);
    browser.await("#pulse", "1 node down");
    browser.press("3");
    browser.await("[aria-label=Nodes] tbody tr:first-child", "down");
    browser.await(".warning", "Node 2 is down");
    browser.await("#restart", "--node 2");
  }

  private void namesBothNodesWithoutAController() {
    cluster.kill(1);
    browser.await(".alerts", "Node 1 does not answer");
    browser.await(".alerts", "Node 2 does not answer");
  }

  private void saysSoWhenItsOwnNodeIsSilent() {
    cluster.kill(0);
    assertThat(browser.await(".refusal", "This node is silent")).doesNotContain("job");
    browser.await(".refusal a[href^='" + cluster.endpoint(1).url() + "']", "Open on node 1");
    browser.await("#pulse", "no answer");
  }

  private void saveMore() {
    int first = sent;
    client.save(lines(BATCH_LINKS, i -> line("hub", PADDING + (first + i))));
    sent += BATCH_LINKS;
  }
}
