package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static io.ringstream.harness.workload.Workload.day;
import static java.time.temporal.ChronoUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.ringstream.api.Answer;
import io.ringstream.api.DryRun;
import io.ringstream.api.Job;
import io.ringstream.api.Job.State;
import io.ringstream.api.Status;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tests share a cluster, so each has a sensor of its own and cuts only that sensor's links. */
class CutIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static Client client;

  @BeforeAll
  static void start() {
    client = clusters.start(ClusterSpec.ofNodes(3)).client();
  }

  @Test
  void aCutThatDropsNothingKeepsTheForestButACutOfFalseBuildsIt() {
    Client alone = clusters.start(ClusterSpec.ofNodes(1)).client();
    alone.save(line("a", "b") + line("held", "b", day(1), "s", "case"));
    alone.send(Request.put("/v1/holds/case", Map.of("keep", "'case' in tags")));
    long first = alone.status().generations().getFirst().id();

    alone.jobCut("empty", "src in ['nobody', 'held']");
    Job empty = alone.awaitCut("empty", Job::purged);
    assertThat(List.of(empty.dropped(), empty.held(), empty.kept())).containsExactly(0L, 1L, 2L);
    assertThat(alone.status().generations()).map(Status.Generation::id).containsExactly(first);

    alone.jobCut("rebuild", "false");
    alone.awaitCut("rebuild", Job::purged);
    assertThat(alone.status().generations()).map(Status.Generation::id).containsExactly(first + 1);
    assertThat(alone.summary().links()).isEqualTo(2);
  }

  @Test
  void aPairSeenTaggedAndUntaggedStaysJoinedByTheTaggedLink() {
    client.save(
        line("t:a", "t:b", day(1), "tags")
            + line("t:a", "t:b", day(1), "tags", "vpn", "incident-7")
            + line("t:b", "t:c", day(1), "tags", "incident-77"));

    Job cut = cut("tags", "!('incident-7' in tags)");

    assertThat(cut.dropped()).isEqualTo(2);
    assertThat(client.connected("t:a", "t:b")).isTrue();
    assertThat(client.group("t:c").group()).isNull();
  }

  @Test
  void aWindowIsExactToTheMillisecondWhateverTheOrderOfArrival() {
    client.save(line("w:hub", "w:at-end", day(20), "window"));
    client.save(
        line("w:hub", "w:last", day(20).minusMillis(1), "window")
            + line("w:hub", "w:before", day(10).minusMillis(1), "window")
            + line("w:hub", "w:first", day(10), "window"));

    cut("window", "time >= timestamp('%s') && time < timestamp('%s')".formatted(day(10), day(20)));

    Request members = Request.get("/v1/members").with("entity", "w:hub");
    assertThat(client.send(members).as(Answer.Members.class).members())
        .containsExactlyInAnyOrder("w:hub", "w:before", "w:at-end");
  }

  @Test
  void nowIsWhenTheCutIsOrderedAndNamesCanBeMatched() {
    Instant old = Instant.now().minus(721, HOURS);
    client.save(
        line("n:1.example", "n:old", old, "now")
            + line("n:x.example", "n:old-but-unmatched", old, "now")
            + line("n:2.example", "n:recent", old.plus(2, HOURS), "now"));

    Job cut = cut("now", "time < now - duration('720h') && src.matches('^n:[0-9]+[.]')");

    assertThat(cut.dropped()).isEqualTo(1);
    assertThat(client.group("n:old").size()).isZero();
  }

  @Test
  void aLinkSavedAfterTheJobStaysHoweverOldItIs() {
    client.save(line("l:hub", "l:early", day(0), "late"));

    client.jobCut("late", "sensor == 'late'");
    client.save(line("l:hub", "l:late", day(0), "late"));

    assertThat(client.awaitCut("late", Job::purged).dropped()).isEqualTo(1);
    assertThat(client.connected("l:hub", "l:late")).isTrue();
    assertThat(client.connected("l:hub", "l:early")).isFalse();
  }

  @Test
  void aGroupKeepsItsIdUnlessTheCutChangesItsMembers() {
    client.save(
        line("i:a", "i:b", day(1), "ids")
            + line("i:a", "i:b", day(9), "ids")
            + line("i:x", "i:y", day(9), "ids")
            + line("i:y", "i:z", day(1), "ids")
            + line("i:z", "i:z", day(9), "ids"));
    String before = client.group("i:a").group();

    cut("ids", "time < timestamp('" + day(5) + "')");

    assertThat(client.group("i:b").group()).isEqualTo(before);
    assertThat(client.group("i:z").size()).isEqualTo(1);
    assertThat(client.group("i:z").group()).isNotEqualTo(client.group("i:y").group());
  }

  @Test
  void cutsBackToBackEachCountTheirOwnLinksAndAreListedInOrder() {
    client.save(Handmade.lines(10, i -> line("b:hub", "b:" + i, day(i), "row")));
    List<String> ids = List.of("row-2", "row-7", "row-4");

    for (String id : ids) {
      Instant limit = day(Integer.parseInt(id.substring(4)));
      client.jobCut(id, "sensor == 'row' && time < timestamp('" + limit + "')");
    }
    ids.forEach(id -> client.awaitCut(id, Client::hasEnded));

    List<Job> listed = client.cuts().stream().filter(cut -> ids.contains(cut.id())).toList();
    assertThat(listed).extracting(Job::id).isEqualTo(ids);
    assertThat(listed).extracting(Job::dropped).containsExactly(2L, 5L, 0L);
    assertThat(listed).extracting(Job::watermark).isSorted();
    assertThat(listed.getFirst().predicate()).startsWith("sensor == 'row'");
    assertThat(listed.getFirst().orderedBy()).isNotBlank();
    assertThat(listed.getFirst().orderedAt())
        .isBetween(Instant.now().minus(1, HOURS), Instant.now());
  }

  @Test
  void theSameOrderAgainIsTheSameCutAndAnotherIsAConflict() {
    Job first = client.jobCut("twice", "sensor == 'twice'");

    assertThat(client.jobCut("twice", "sensor == 'twice'").scope()).isEqualTo(first.scope());
    assertThat(put("twice", "true").status()).isEqualTo(409);
    assertThat(client.awaitCut("twice", Client::hasEnded).dropped()).isZero();
  }

  @Test
  void aDryRunCountsAndDeletesNothing() {
    client.save(Handmade.lines(7, i -> line("d:hub", "d:" + i, day(i), "dry")));
    long links = client.summary().links();

    DryRun dryRun =
        client
            .send(Request.post("/v1/dry-runs", Map.of("drop", "sensor == 'dry'")))
            .as(DryRun.class);

    assertThat(dryRun)
        .isEqualTo(
            new DryRun(dryRun.watermark(), 7, links - 7, 0, true, 7, 7, 107, 1, dryRun.cursor()));
    assertThat(client.summary().links()).isEqualTo(links);
  }

  @Test
  void aCancelledCutDeletesNothing() {
    // So small a cut may win the race with its cancellation, and then it must be done.
    for (int attempt = 0; attempt < 30; attempt++) {
      String id = "regret-" + attempt;
      client.save(line(id, "c:kept", day(0), id));
      client.jobCut(id, "sensor == '" + id + "'");

      boolean cancelled = client.send(Request.delete("/v1/cuts/" + id)).isSuccess();

      cut("after-" + id, "false");
      assertThat(client.cut(id).state()).isEqualTo(cancelled ? State.CANCELLED : State.DONE);
      assertThat(client.connected(id, "c:kept")).isEqualTo(cancelled);
      if (cancelled) {
        return;
      }
    }
    fail("No cut could be cancelled");
  }

  @Test
  void aCutThatIsDoneCannotBeCancelled() {
    cut("final", "true");

    assertThat(client.send(Request.delete("/v1/cuts/final")).status()).isEqualTo(409);
    assertThat(client.cut("final").state()).isEqualTo(State.DONE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "time < ",
        "colour == 'red'",
        "sensor",
        "time < timestamp('last week')",
        "src.matches('(')",
        "tags[3] == 'x'",
        "1 / (size(src) - 5) == 1",
        "tags.all(a, tags.all(b, tags.all(c, tags.all(d, tags.all(e, a + b + c + d != e)))))"
      })
  void aPredicateThatCouldGoWrongIsRefusedWithItsPosition(String predicate) {
    Reply reply = put("refused", predicate);

    assertThat(reply.status()).as("%s", reply).isEqualTo(422);
    assertThat(reply.code()).isEqualTo("invalid_predicate");
    assertThat(reply.json().path("column").asInt()).isPositive();
    assertThat(client.send(Request.get("/v1/cuts/refused")).status()).isEqualTo(404);
  }

  private static Job cut(String sensor, String predicate) {
    client.jobCut(sensor, "sensor == '" + sensor + "' && " + predicate);
    Job cut = client.awaitCut(sensor, Client::hasEnded);
    assertThat(cut.state()).as("%s", cut).isEqualTo(State.DONE);
    return cut;
  }

  private static Reply put(String id, String predicate) {
    return client.send(Request.put("/v1/cuts/" + id, Map.of("drop", predicate)));
  }
}
