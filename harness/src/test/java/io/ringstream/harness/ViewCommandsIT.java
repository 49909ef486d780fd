package io.ringstream.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import io.ringstream.api.View;
import io.ringstream.cli.local.Manifest;
import io.ringstream.client.Producer;
import io.ringstream.client.Ringstream;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Views, from the command and the library. */
class ViewCommandsIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  /** Links of one age must have one time, or a path in order of time could not use both. */
  private static final Instant NOW = Instant.now();

  private static LocalCluster cluster;
  private static Ringstream admin;

  @BeforeAll
  static void start() throws IOException {
    cluster = clusters.start(ClusterSpec.ofNodes(1));
    Manifest manifest = Manifest.read(cluster.dir());
    admin = manifest.client(manifest.urls()).timeout(Await.LIMIT).connect();
    try (Producer producer = admin.producer()) {
      producer.send(link("a", "b", "rdp", 3));
      producer.send(link("b", "c", "rdp", 2));
      producer.send(link("c", "d", "rdp", 20));
      List.of("a", "b", "c", "d").forEach(host -> producer.send(link(host, "hub", "dns", 1)));
    }
  }

  @AfterAll
  static void hangUp() {
    admin.close();
  }

  @Test
  void aViewIsCreatedAskedAndDropped() {
    assertThat(run(0, "view create week --last 7d --without-hubs 1"))
        .contains("ready", "every 7h", "[\"hub\"]");

    assertThat(run(0, "members a --view week")).contains("3 members. In the view week");
    assertThat(run(0, "groups --view week --json")).contains("\"view\":\"week\"", "\"view_now\"");
    assertThat(run(1, "connected a d --view week")).contains("No link in the view week names d.");
    assertThat(run(0, "reach b --directed --links --view week"))
        .contains("2 rows. 1 link.", "b -> c");
    assertThat(run(1, "path c a --time-ordered --view week")).contains("No time-ordered chain");
    assertThat(run(0, "path c a --time-ordered")).contains("hub");
    assertThat(run(0, "view list")).contains("week");
    run(0, "view drop week");
    run(2, "view show week");
  }

  @Test
  void anAnswerKeepsItsOwnNowAfterARefresh() {
    admin.views().create("moving", new View.Definition("time > now - duration('60h')", 1L));
    assertThat(admin.views().await("moving", _ -> {}).state()).isEqualTo(View.State.READY);
    Ringstream moving = admin.inView("moving");
    Answer.InView<Answer.Summary> first = moving.withView(moving.summary());

    Answer later =
        Await.until(
            "a refresh",
            () -> moving.withView(moving.summary()),
            answer -> answer.viewNow().isAfter(first.viewNow()));

    assertThat(first.answer().links()).isEqualTo(5);
    assertThat(moving.withView(first.answer())).isEqualTo(first);
    assertThat(admin.watermark()).isGreaterThanOrEqualTo(later.watermark());
    assertThat(admin.summary().links()).isEqualTo(7);
    admin.views().delete("moving");
  }

  private static String run(int exitCode, String words) {
    Command command = Script.shell("ringstream " + words + " --timeout 2m --dir " + cluster.dir());
    assertThat(command.exitCode()).as(command.output()).isEqualTo(exitCode);
    return command.output();
  }

  private static Link link(String src, String dst, String kind, int daysAgo) {
    return new Link(src, dst, NOW.minus(Duration.ofDays(daysAgo)), "", List.of(), kind);
  }
}
