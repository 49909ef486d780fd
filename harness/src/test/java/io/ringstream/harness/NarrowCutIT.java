package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static io.ringstream.harness.Handmade.lines;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.DryRun;
import io.ringstream.api.Job;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Cuts one sensor's clump of links from a store that one request cannot read through. A slow
 * pattern, which is true of no link, makes a small store behave like a large one.
 */
class NarrowCutIT extends ConsoleFixture {
  private static final String SLOW = "src.matches(r'(?i)(\\w{1,60}x|\\w{1,60}y)$')";
  private static final int CLUMP = 10_000;

  @Override
  ClusterSpec spec() {
    return ClusterSpec.ofNodes(3);
  }

  @BeforeAll
  void fillUntilOneRequestReadsUnderHalf() {
    int batches = 0;
    do {
      int first = 20_000 * batches++;
      client.save(lines(20_000, i -> line("host:%0120d".formatted(first + i), "hub")));
    } while (dryRun(Map.of("drop", SLOW)).as(DryRun.class).progress() > 0.5);
  }

  @Test
  void theCommandCountsTheClumpExactlyAndItsLimitStaysTight() {
    save("lab", CLUMP);

    Command cut =
        Script.run(
            "cut", "--where", ofSensor("lab"), "--id", "lab", "--yes", "--dir", cluster.dir());

    assertThat(cut.output()).contains("10,000 links would go");
    Job done = client.awaitCut("lab", job -> job.state() == Job.State.DONE);
    assertThat(done.dropped()).isEqualTo(CLUMP);
    assertThat(done.maxDropped()).isLessThan(13_000);
  }

  @Test
  void theConsoleDoesTooAndAllowsForLinksThatArriveBeforeTheOrder() {
    save("noisy", CLUMP);
    open("#/orders?id=noisy&where=" + URLEncoder.encode(ofSensor("noisy"), StandardCharsets.UTF_8));
    browser.click("#preview");
    browser.await(".preview", "Matches 10,000 links");
    save("noisy", CLUMP);

    browser.click("#give");
    browser.click("#confirm");

    browser.await(".preview", "is ordered");
    Job done = client.awaitCut("noisy", job -> job.state() == Job.State.DONE);
    assertThat(done.dropped()).isEqualTo(2 * CLUMP);
    assertThat(done.maxDropped()).isLessThan(26_000);
  }

  @Test
  void anEstimateHasSureBoundsAndItsCursorServesOnlyTheSameCount() {
    save("branch", CLUMP);
    String drop = ofSensor("branch");

    DryRun estimate = dryRun(Map.of("drop", drop)).as(DryRun.class);

    assertThat((long) CLUMP).isBetween(estimate.wouldDropAtLeast(), estimate.wouldDropAtMost());
    assertThat(estimate.suggestedMaxDropped()).isGreaterThan(CLUMP);
    assertThat(dryRun(Map.of("drop", "true", "cursor", estimate.cursor())).status()).isEqualTo(422);
    assertThat(dryRun(Map.of("drop", drop, "cursor", "nonsense")).status()).isEqualTo(422);
    client.send(Request.put("/v1/holds/case", Map.of("keep", "'case' in tags")));
    assertThat(dryRun(Map.of("drop", drop, "cursor", estimate.cursor())).status()).isEqualTo(409);
  }

  @Test
  void aCountGoesOnThroughOtherNodesWhenOneDies() {
    save("plant", CLUMP);
    String drop = ofSensor("plant");
    DryRun run = dryRun(Map.of("drop", drop)).as(DryRun.class);

    cluster.kill(2);
    do {
      run = dryRun(Map.of("drop", drop, "cursor", run.cursor())).as(DryRun.class);
    } while (!run.exact());

    cluster.restart(2);
    client.awaitHealthy();
    assertThat(run.wouldDrop()).isEqualTo(CLUMP);
    assertThat(run.wouldKeep()).isEqualTo(client.summary().links() - CLUMP);
  }

  private void save(String sensor, int links) {
    client.save(lines(links, i -> line("a", "b" + i, Instant.EPOCH, sensor)));
  }

  private static String ofSensor(String sensor) {
    return SLOW + " || sensor == '" + sensor + "'";
  }

  private Reply dryRun(Map<String, String> body) {
    return client.send(Request.post("/v1/dry-runs", body));
  }
}
