package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static io.ringstream.harness.Handmade.lines;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.api.Job;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Request;
import io.ringstream.harness.workload.Dice;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * An analyst asks without a break through a weekly cut, its purge and a wiped node's repair, while
 * links arrive. The store has 37 days of links, of which one in a thousand came up to 30 days late.
 */
@Tag("long")
class QuestionsThroughPurgeIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final int BATCH = 4_000;
  private static final int LINKS = 500 * BATCH;
  private static final Instant START = Instant.parse("2026-01-01T00:00:00Z");
  private static final Instant CUT = START.plus(Duration.ofDays(7));
  private static final String HOST = "host:suspect";

  /** The index leaves out the letters that "doomed-name" shares with the "domain:" before it. */
  private static final NameHunt DOOMED = new NameHunt("omed-name");

  /** Below this lag, a replica takes questions. */
  private static final long CAUGHT_UP_LINKS = 250_000;

  private final Queue<Answer.Search> searches = new ConcurrentLinkedQueue<>();
  private final Queue<Answer.Neighbors> neighbors = new ConcurrentLinkedQueue<>();
  private volatile boolean isOver;

  @Test
  void everyAnswerIsCompleteAndRight() throws Exception {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(3));
    Client client = cluster.client();
    IntStream.range(0, LINKS / BATCH)
        .forEach(batch -> client.save(lines(BATCH, i -> history(batch * BATCH + i))));
    IntStream.range(0, 3).forEach(node -> awaitIndex(cluster, node));
    assertThat(DOOMED.filesUnder(cluster.data(0).resolve("shard-0/index")))
        .anyMatch(file -> file.toString().endsWith(".late.index"));

    Job cut;
    var survivors = new Client(List.of(cluster.endpoint(1), cluster.endpoint(2)));
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> load =
          threads.submit(
              () -> repeat(() -> survivors.save(lines(BATCH, i -> traffic(i, timeOf(LINKS))))));
      Future<?> analyst = threads.submit(() -> repeat(() -> ask(survivors)));
      try {
        client.jobCut("week", "time < timestamp('" + CUT + "')");
        cut = client.awaitCut("week", Job::purged);
        assertThat(DOOMED.filesUnder(cluster.dir())).as("once purged").isEmpty();
        assertThat(cluster.files(".side")).as("the late links that stay").isNotEmpty();

        cluster.kill(0);
        cluster.wipe(0);
        cluster.restart(0);
        client.awaitHealthy();
        awaitIndex(cluster, 0);
        assertThat(DOOMED.filesUnder(cluster.data(0))).as("once repaired").isEmpty();
        ask(survivors);
      } finally {
        isOver = true;
      }
      load.get();
      analyst.get();
    }

    List<Answer.Neighbor> before = neighborsSince(Instant.MIN);
    List<Answer.Neighbor> after = neighborsSince(CUT);
    assertThat(searches)
        .anyMatch(search -> search.watermark() < cut.watermark())
        .allSatisfy(
            search -> {
              var expected = search.watermark() < cut.watermark() ? before : after;
              assertThat(search.complete()).isTrue();
              assertThat(search.entities())
                  .isEqualTo(expected.stream().map(Answer.Neighbor::entity).toList());
            });
    assertThat(neighbors)
        .allSatisfy(
            page -> {
              assertThat(page.next()).isNull();
              assertThat(page.neighbors())
                  .isEqualTo(page.watermark() < cut.watermark() ? before : after);
            });
  }

  private void repeat(Runnable action) {
    while (!isOver) {
      action.run();
      Await.sleep(Duration.ofMillis(200));
    }
  }

  private void ask(Client client) {
    searches.add(
        client.send(Request.get("/v1/search?q=domain:lead-&limit=1000")).as(Answer.Search.class));
    neighbors.add(
        client
            .send(Request.get("/v1/neighbors?limit=1000&entity=" + HOST))
            .as(Answer.Neighbors.class));
  }

  private static void awaitIndex(LocalCluster cluster, int node) {
    var client = new Client(List.of(cluster.endpoint(node)));
    Await.until(
        "the index of node " + node,
        () ->
            client
                .send(Request.get("/metrics"))
                .body()
                .lines()
                .filter(line -> line.startsWith("ringstream_index_lag_links "))
                .findAny()
                .orElseThrow(),
        line -> Double.parseDouble(line.substring(line.indexOf(' '))) < CAUGHT_UP_LINKS);
  }

  private static List<Answer.Neighbor> neighborsSince(Instant since) {
    return IntStream.range(0, LINKS)
        .filter(i -> isLead(i) && !timeOf(i).isBefore(since))
        .mapToObj(i -> new Answer.Neighbor("domain:lead-" + i, 1, timeOf(i), timeOf(i)))
        .sorted(Comparator.comparing(Answer.Neighbor::entity))
        .toList();
  }

  private static String history(int i) {
    Instant time = timeOf(i);
    if (isLead(i)) {
      return line(HOST, "domain:lead-" + i, time, "tap");
    }
    return i % 500 == 0 && time.isBefore(CUT)
        ? line("doomed-name", "doomed-name-" + i, time, "tap")
        : traffic(i, time);
  }

  private static String traffic(int i, Instant time) {
    return line("host:" + i % 1_009, "domain:" + Dice.mix(i % 50_021), time, "tap");
  }

  /** Every other one of these is late. */
  private static boolean isLead(int i) {
    return i % 10_500 == 0;
  }

  private static Instant timeOf(int i) {
    Instant sent = START.plusMillis(Duration.ofDays(37).toMillis() * i / LINKS);
    return sent.minus(Duration.ofDays(i % 1_000 == 500 ? i / 1_000 % 31 : 0));
  }
}
