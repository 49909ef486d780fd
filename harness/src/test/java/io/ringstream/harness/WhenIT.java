package io.ringstream.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Request;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Since when two entities are connected, and how a group grew, on real processes. */
class WhenIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private LocalCluster cluster;
  private Client client;

  @Test
  void theTimesFollowLateLinksMutesViewsAndCutsWhileANodeIsDead() {
    cluster = clusters.start(ClusterSpec.ofNodes(3));
    client = cluster.client();
    client.save(link("a", "a", 1) + link("a", "m", 2) + link("n", "b", 3) + link("m", "n", 9));
    client.send(Request.put("/v1/views/all", Map.of("where", "true")));
    assertThat(when("").link().src()).isEqualTo("m");
    assertThat(sizes("")).containsExactly(1L, 2L, 4L);

    cluster.kill(0);
    client.save(link("late", "b", 5) + link("late", "a", 4));
    assertThat(when("").since()).isEqualTo(Instant.ofEpochSecond(5));
    assertThat(sizes("")).containsExactly(1L, 2L, 3L, 5L);
    assertThat(history("&max_size=4").stoppedAt()).isEqualTo(Instant.ofEpochSecond(5));
    assertThat(run("connected", "a", "b", "--when")).contains("Connected since", "late -> b");
    assertThat(run("history", "a")).contains("+ b, n", "4 events");

    client.send(Request.put("/v1/mutes/quiet", Map.of("where", "src == 'late'")));
    Await.until("the mute", () -> when(""), it -> !it.mutes().isEmpty());
    assertThat(when("").since()).isEqualTo(Instant.ofEpochSecond(9));
    assertThat(when("&view=all").since()).isEqualTo(Instant.ofEpochSecond(5));
    assertThat(sizes("&muted=true")).containsExactly(1L, 2L, 3L, 5L);

    client.jobCut("bridge", "src == 'm'");
    client.awaitCut("bridge", Client::hasEnded);
    assertThat(when(""))
        .extracting(Answer.When::connected, Answer.When::since, Answer.When::complete)
        .containsExactly(false, null, true);
    assertThat(sizes("")).containsExactly(1L, 2L);
  }

  private static String link(String src, String dst, int seconds) {
    return "{\"src\":\"%s\",\"dst\":\"%s\",\"time\":%d}\n".formatted(src, dst, 1_000 * seconds);
  }

  private Answer.When when(String more) {
    return client.send(Request.get("/v1/connected?a=a&b=b&when=true" + more)).as(Answer.When.class);
  }

  private Answer.History history(String more) {
    return client.send(Request.get("/v1/history?entity=a" + more)).as(Answer.History.class);
  }

  private List<Long> sizes(String more) {
    return history(more).events().stream().map(Answer.Event::size).toList();
  }

  private String run(Object... words) {
    Command command =
        Script.run(Stream.concat(Stream.of(words), Stream.of("--dir", cluster.dir())).toArray());
    command.requireSuccess();
    return command.output();
  }
}
