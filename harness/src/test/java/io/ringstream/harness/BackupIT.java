package io.ringstream.harness;

import static io.ringstream.harness.Promises.assertDone;
import static io.ringstream.harness.Promises.assertKept;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.api.Backup;
import io.ringstream.api.Job;
import io.ringstream.api.Status;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.recorder.Recorder;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Traffic;
import io.ringstream.harness.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class BackupIT {
  private static final Pattern SECOND_PAGES = Pattern.compile("\\?sequence=1 ");
  private static final Pattern FETCHED_PAGES = Pattern.compile("GET /v1/backup/shards/");

  @RegisterExtension static final Clusters clusters = new Clusters();

  @TempDir Path dir;

  @Test
  void restoreIntoAClusterOfAnotherSizeGivesTheSameSummaryEvenIfItBreaksOff() throws Exception {
    LocalCluster old = clusters.start(ClusterSpec.ofNodes(3));
    try (var recorder = new Recorder(old.client(), Traffic.SCAN.of(71, 1_500_000))) {
      recorder.sendUpTo(0.8, Pace.of(300_000).withoutProbes());
      recorder.awaitSent(0.8);
      Instruction cut = Instruction.cut("old", Rule.before(Workload.day(5)));
      recorder.job(cut);
      assertDone(recorder, cut);
      recorder.sendUpTo(1, Pace.of(300_000).withoutProbes());
      assertKept(recorder);
    }
    Answer.Summary before = old.client().summary();
    backup(old).requireSuccess();
    old.stopAll();
    LocalCluster fresh = clusters.start(ClusterSpec.ofNodes(1));

    try (var proxy = new StallingProxy(fresh.endpoint(0).url().getPort(), SECOND_PAGES)) {
      Process first =
          Script.startWith(
              Map.of("RINGSTREAM_TOKEN", fresh.token()),
              dir.resolve("log"),
              "restore",
              "--from",
              folder(),
              "--url",
              proxy.endpoint());
      try {
        Await.until("a first page", fresh.client()::status, status -> status.linksSaved() > 0);
      } finally {
        first.destroyForcibly().waitFor();
      }
    }
    fresh.restart(0);
    Status brokenOff =
        Await.until("a controller", fresh.client()::status, it -> it.controlLeader() != null);
    assertThat(brokenOff.linksSaved()).isBetween(1L, before.links() - 1);
    assertThat(brokenOff.whole()).isFalse();
    assertThat(brokenOff.warnings()).anyMatch(warning -> warning.contains("has not finished"));
    Reply summary =
        Await.until(
            "a refusal",
            () -> fresh.client().sendOnce(Request.get("/v1/summary")),
            it -> it.isSuccess() || it.body().contains("has not finished"));
    assertThat(summary.status()).isEqualTo(503);
    assertThat(restore(fresh).output()).contains("--resume");
    Script.run("restore", "--from", folder(), "--dir", fresh.dir(), "--resume").requireSuccess();

    assertSame(fresh.client().summary(), before);
  }

  @Test
  void tagsAndMutesComeBackAsTheyStoodAndDamageIsFoundFirst() throws IOException {
    LocalCluster old = clusters.start(ClusterSpec.ofNodes(1));
    Client client = old.client();
    String[] sixteen = IntStream.range(0, 16).mapToObj(i -> "t" + i).toArray(String[]::new);
    client.save(Handmade.line("a", "b", Instant.EPOCH, "s-1", sixteen));
    order(client, "/v1/taggings/more", Map.of("tag", "17th", "where", "src == 'a'"));
    order(client, "/v1/mutes/earlier", Map.of("where", "src == 'dns' && time < now"));
    client.save(Handmade.line("dns", "a", Instant.EPOCH, "") + Handmade.line("dns", "c"));
    client.send(Request.put("/v1/holds/case", Map.of("keep", "'17th' in tags")));
    backup(old).requireSuccess();
    LocalCluster fresh = clusters.start(ClusterSpec.ofNodes(3));
    Path page = folder().resolve("shard-0/00000000.page");
    byte[] sound = Files.readAllBytes(page);

    byte[] flipped = sound.clone();
    flipped[sound.length / 2] ^= 1;
    Files.write(page, flipped);
    assertThat(restore(fresh).output()).contains(page + " is damaged").hasLineCount(1);
    assertThat(fresh.client().status().watermark()).isZero();
    Files.write(page, sound);
    restore(fresh).requireSuccess();

    assertSame(fresh.client().summary(), client.summary());
    assertThat(fresh.client().connected("dns", "a")).isFalse();
    assertThat(fresh.client().connected("dns", "c")).as("a link after the mute's now").isTrue();
    assertThat(chain(fresh.client()).links()).isEqualTo(chain(client).links());
    assertThat(chain(fresh.client()).links().getFirst().tags()).hasSize(17);
    assertThat(fresh.client().send(Request.get("/v1/holds")).json().at("/holds/case/keep").asText())
        .isEqualTo("'17th' in tags");
  }

  @Test
  void aRestoreResumesOnlyTheBackupThatItBeganWith() {
    LocalCluster old = clusters.start(ClusterSpec.ofNodes(1));
    old.client().save(Handmade.line("a", "b"));
    Path other = dir.resolve("other");
    backup(old).requireSuccess();
    Script.run("backup", "--to", other, "--dir", old.dir()).requireSuccess();
    LocalCluster fresh = clusters.start(ClusterSpec.ofNodes(1));
    restore(fresh).requireSuccess();

    for (LocalCluster cluster : List.of(old, fresh)) {
      assertThat(
              Script.run("restore", "--from", other, "--dir", cluster.dir(), "--resume").output())
          .contains("not from this backup");
      assertThat(cluster.client().summary().links()).isEqualTo(1);
    }
  }

  @Test
  void aRestoreRefusesAClusterWithOtherMutes() {
    LocalCluster old = clusters.start(ClusterSpec.ofNodes(1));
    order(old.client(), "/v1/mutes/dns", Map.of("where", "src == 'dns'"));
    backup(old).requireSuccess();
    LocalCluster fresh = clusters.start(ClusterSpec.ofNodes(1));

    order(fresh.client(), "/v1/mutes/dns", Map.of("where", "src == 'other'"));
    assertThat(restore(fresh).output()).contains("The mute dns cannot be restored");
    fresh.stopAll();
    fresh = clusters.start(ClusterSpec.ofNodes(1));
    order(fresh.client(), "/v1/mutes/more", Map.of("where", "src == 'more'"));
    assertThat(restore(fresh).output()).contains("the mute more, which the backup lacks");
  }

  @Test
  void aRestoreRefusesAMuteOfTheSameTextFromAnotherTime() {
    var recent = Map.of("where", "time > now - duration('1h')");
    LocalCluster old = clusters.start(ClusterSpec.ofNodes(1));
    order(old.client(), "/v1/mutes/recent", recent);
    backup(old).requireSuccess();
    LocalCluster fresh = clusters.start(ClusterSpec.ofNodes(1));
    order(fresh.client(), "/v1/mutes/recent", recent);

    assertThat(restore(fresh).output()).contains("The mute recent cannot be restored");
  }

  @Test
  void aRestoreGoesOnBesideALiftedMuteAnEqualMuteAndAnotherHoldAndRecordsNoBackup() {
    var dns = Map.of("where", "src == 'dns'");
    LocalCluster old = clusters.start(ClusterSpec.ofNodes(1));
    order(old.client(), "/v1/mutes/dns", dns);
    backup(old).requireSuccess();
    LocalCluster fresh = clusters.start(ClusterSpec.ofNodes(1));
    Client client = fresh.client();
    order(client, "/v1/mutes/dns", dns);
    order(client, "/v1/mutes/lifted", dns);
    client.send(Request.delete("/v1/mutes/lifted"));
    Await.until("the lifting", client::summary, summary -> summary.mutes().size() == 1);
    client.send(Request.put("/v1/holds/left", Map.of("keep", "true")));

    assertThat(restore(fresh).output()).contains("the hold left,", "The backup is restored.");
    assertThat(client.send(Request.get("/v1/audit")).json().toString())
        .contains("restore.begun")
        .doesNotContain("backup.begun");
  }

  @Test
  void aRestoreReplacesNoHoldOrWatchAndBringsNoWithdrawnPrefixBack() {
    LocalCluster old = clusters.start(ClusterSpec.ofNodes(1));
    String hook = "http://127.0.0.1:1/hooks/";
    old.client().save(Handmade.line("a", "b"));
    old.client().send(Request.put("/v1/holds/retention", Map.of("keep", "src == 'old'")));
    old.client().send(Request.put("/v1/webhook-prefixes", Map.of("prefixes", List.of(hook))));
    old.client().send(Request.put("/v1/watches/feed", Map.of("a", List.of("old"))));
    backup(old).requireSuccess();
    LocalCluster fresh = clusters.start(ClusterSpec.ofNodes(1));
    Client client = fresh.client();
    client.send(Request.put("/v1/holds/retention", Map.of("keep", "src == 'new'")));

    assertThat(resume(fresh).output()).contains("add --resume to keep this one");
    assertThat(restore(fresh).output()).contains("add --resume to keep this one");
    resume(fresh).requireSuccess();
    assertThat(client.send(Request.get("/v1/webhook-prefixes")).body()).contains(hook);
    client.send(Request.put("/v1/webhook-prefixes", Map.of("prefixes", List.of())));
    client.send(Request.put("/v1/watches/feed", Map.of("a", List.of("old", "new"))));
    resume(fresh).requireSuccess();

    assertThat(client.send(Request.get("/v1/holds")).body()).contains("'new'");
    assertThat(client.send(Request.get("/v1/backup/watches/feed")).body()).contains("new");
    assertThat(client.send(Request.get("/v1/webhook-prefixes")).body()).doesNotContain(hook);
  }

  @Test
  void aHoldThatNoLongerFitsKeepsNoLinkOut() {
    String names =
        IntStream.range(0, 1_000).mapToObj(i -> "'host:" + i + "'").collect(joining(","));
    Map<String, String> keep = Map.of("keep", "src in [" + names + "]");
    LocalCluster old = clusters.start(ClusterSpec.ofNodes(1));
    old.client().save(Handmade.line("a", "b"));
    old.client().send(Request.put("/v1/holds/case", keep));
    backup(old).requireSuccess();
    LocalCluster fresh = clusters.start(ClusterSpec.ofNodes(1));
    int own = 0;
    while (fresh.client().send(Request.put("/v1/holds/own-" + own, keep)).isSuccess()) {
      own++;
    }

    assertThat(restore(fresh).output()).contains("The hold case keeps every link");
    assertThat(fresh.client().summary().links()).isEqualTo(1);
  }

  @Test
  void costlyMutesAndAHoldThatNoLongerCompilesDoNotSpoilARestore() {
    LocalCluster old = clusters.start(ClusterSpec.ofNodes(1));
    Client client = old.client();
    // An upgraded cluster can have more mutes in force than it would accept now.
    for (int mute = 0; mute < 12; mute++) {
      String where = "dst.matches(r'^domain:.*\\.vendor%02d\\.example\\.com$')".formatted(mute);
      Map<String, Object> terms = Map.of("where", where, "now_millis", 0);
      assertThat(client.send(Request.put("/v1/restore/mutes/m" + mute, terms)).isSuccess())
          .isTrue();
    }
    client.save(Handmade.line("a", "b"));
    Await.until("the mutes", client::summary, summary -> summary.mutes().size() == 12);
    // The sum overflows from that second on.
    long second = Instant.now().getEpochSecond() + 10;
    String keep = "int(now) + %d > 0".formatted(Long.MAX_VALUE - second + 1);
    assertThat(client.send(Request.put("/v1/holds/h", Map.of("keep", keep))).isSuccess()).isTrue();
    Request byOldCommand = Request.get("/v1/backup");
    assertThat(client.send(byOldCommand).toString()).contains("Upgrade the command");
    Request byLastCommand = byOldCommand.header(Backup.FORMAT_HEADER, Backup.EARLIER_FORMAT);
    assertThat(client.send(byLastCommand).toString()).contains("Upgrade the command");
    backup(old).requireSuccess();
    LocalCluster fresh = clusters.start(ClusterSpec.ofNodes(1));
    Await.until("that second", Instant::now, now -> now.getEpochSecond() > second);

    assertThat(restore(fresh).output()).contains("The hold h keeps every link");

    assertSame(fresh.client().summary(), client.summary());
    assertThat(fresh.client().summary().mutes()).hasSize(12);
  }

  @Test
  void pagesIgnoreWhatComesAfterTheirWatermarkUntilACutOvertakesThem() {
    Client client = clusters.start(ClusterSpec.ofNodes(1)).client();
    client.save(Handmade.lines(10, i -> Handmade.line("a", "b" + i)));
    Backup point =
        client
            .send(Request.get("/v1/backup").header(Backup.FORMAT_HEADER, Backup.FORMAT))
            .as(Backup.class);
    Backup.Page before = page(client, point).as(Backup.Page.class);

    client.save(Handmade.line("a", "late"));
    order(client, "/v1/taggings/late", Map.of("tag", "late", "where", "src == 'a'"));
    assertThat(before.links()).isEqualTo(10);
    assertThat(page(client, point).as(Backup.Page.class).data()).isEqualTo(before.data());

    client.jobCut("one", "dst == 'b1'");
    client.awaitCut("one", Job::purged);
    assertThat(page(client, point).toString()).startsWith("409").contains("overtaken");
  }

  @Test
  void aBackupThatASignalStopsLeavesNoFolder() throws Exception {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    cluster.client().save(Handmade.line("a", "b"));
    Path log = dir.resolve("log");
    try (var proxy = new StallingProxy(cluster.endpoint(0).url().getPort(), FETCHED_PAGES)) {
      Process backup =
          Script.startWith(
              Map.of("RINGSTREAM_TOKEN", cluster.token()),
              log,
              "backup",
              "--to",
              folder(),
              "--url",
              proxy.endpoint());
      try {
        Await.until("a request for a page", proxy::hasStalled, it -> it);
        assertThat(folder()).isNotEmptyDirectory();

        backup.destroy();

        assertThat(backup.waitFor()).isNotZero();
      } finally {
        backup.destroyForcibly();
      }
    }
    assertThat(folder()).doesNotExist();
    assertThat(log).content().doesNotContain("Exception");
  }

  private Path folder() {
    return dir.resolve("backup");
  }

  private Command backup(LocalCluster cluster) {
    return Script.run("backup", "--to", folder(), "--dir", cluster.dir());
  }

  private Command restore(LocalCluster cluster) {
    return Script.run("restore", "--from", folder(), "--dir", cluster.dir());
  }

  private Command resume(LocalCluster cluster) {
    return Script.run("restore", "--from", folder(), "--dir", cluster.dir(), "--resume");
  }

  private static Reply page(Client client, Backup point) {
    return client.send(
        Request.get("/v1/backup/shards/0")
            .with("from", 0)
            .with("to", point.ends().getFirst())
            .with("watermark", point.watermark())
            .with("plan_version", point.planVersion()));
  }

  private static Answer.Chain chain(Client client) {
    return client.send(Request.get("/v1/path?a=a&b=b")).as(Answer.Chain.class);
  }

  private static void order(Client client, String path, Map<String, String> body) {
    client.send(Request.put(path, body)).as(Job.class);
    Await.until(
        path,
        () -> client.send(Request.get(path)).as(Job.class),
        job -> job.state() == Job.State.DONE);
  }

  private static void assertSame(Answer.Summary restored, Answer.Summary original) {
    assertThat(restored).usingRecursiveComparison().ignoringFields("watermark").isEqualTo(original);
  }
}
