package io.ringstream.harness.faults;

import static io.ringstream.harness.workload.Tag.LEGAL_HOLD;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.api.Job;
import io.ringstream.api.View;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.Script;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.ViewRule;
import io.ringstream.harness.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Views stay exact through cuts, taggings, refreshes and crashes, and come back in a restore. */
@Tag("long")
class ViewsIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final ViewRule EVERYTHING =
      ViewRule.of("everything", new Rule("true", (_, _, _) -> true));
  private static final ViewRule UNHELD = ViewRule.of("unheld", Rule.unheld());

  @TempDir Path dir;

  @Test
  void viewsStayExactThroughJobsCrashesAndARestore() {
    ViewRule recent =
        ViewRule.ofLast("recent", Duration.between(Workload.day(1), Instant.now()), 8);
    List<ViewRule> views = List.of(EVERYTHING, UNHELD, recent);
    List<List<Long>> counts;
    try (var drill =
        Drill.underLoad(clusters, Drill.FIVE_NODES, early -> views.forEach(early.recorder::view))) {
      views.forEach(drill.recorder::auditView);
      Instant firstNow = find(drill.client(), recent).now();

      Instruction cut = drill.routine.nextCut();
      int leader = drill.find(Role.CONTROL_LEADER);

      drill.recorder.job(cut);
      drill.nodes.kill(leader);
      drill.awaitDone(cut);
      views.forEach(drill.recorder::auditView);
      drill.bringBack(leader);
      drill.awaitPurged(cut);

      Job tagging = drill.carryOut(Instruction.tagging("held", LEGAL_HOLD, Rule.seenBy(1)));
      assertThat(tagging.matched()).isPositive();
      views.forEach(drill.recorder::auditView);
      drill.await(
          "a refresh",
          () -> find(drill.client(), recent),
          view -> view.now() != null && !view.now().equals(firstNow));

      drill.recorder.stopSending();
      views.forEach(drill.recorder::auditView);
      counts =
          Stream.of(EVERYTHING, UNHELD)
              .map(view -> countsIn(drill.recorder.ask(Drill.FRESH_SUMMARY.about(view))))
              .toList();
      Script.run("backup", "--to", dir.resolve("backup"), "--dir", drill.dir()).requireSuccess();
      drill.finish();
    }

    LocalCluster fresh = clusters.start(ClusterSpec.ofNodes(1));
    Script.run("restore", "--from", dir.resolve("backup"), "--dir", fresh.dir()).requireSuccess();
    views.forEach(
        view -> assertThat(find(fresh.client(), view).definition()).isEqualTo(view.definition()));
    assertThat(Stream.of(EVERYTHING, UNHELD).map(view -> countsOf(fresh.client(), view)))
        .isEqualTo(counts);
  }

  private static View find(Client client, ViewRule view) {
    return client.send(Request.get("/v1/views/" + view.id())).as(View.class);
  }

  private static List<Long> countsOf(Client client, ViewRule view) {
    Await.until(
        "the view " + view, () -> find(client, view), seen -> seen.state() == View.State.READY);
    return countsIn(client.send(Request.get("/v1/summary").with("view", view.id())));
  }

  private static List<Long> countsIn(Reply reply) {
    Answer.Summary summary = reply.as(Answer.Summary.class);
    assertThat(summary.links()).isPositive();
    return List.of(summary.links(), summary.entities(), summary.groups(), summary.largest());
  }
}
