package io.ringstream.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Holds;
import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Request;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.codec.CborCodec;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A restore undoes no change that was made since it began, and drops no guard against a cut. */
@Tag("long")
class RestoreIT {
  private static final String HOOKS = "http://127.0.0.1:1/hooks/";

  @RegisterExtension static final Clusters clusters = new Clusters();

  @TempDir Path dir;
  private LocalCluster old;
  private LocalCluster fresh;

  @BeforeEach
  void start() {
    old = clusters.start(ClusterSpec.ofNodes(1));
    fresh = clusters.start(ClusterSpec.ofNodes(1));
  }

  @Test
  void resumingBringsBackNoRemovedWatchOrWebhookAndNoLiftedMute() {
    old.client().save(Handmade.line("a", "b") + Handmade.line("dns", "a"));
    order(old.client(), "/v1/mutes/dns", Map.of("where", "src == 'dns'"));
    watchWithWebhook("removed", "silenced");
    backup();
    restore().requireSuccess();
    Client client = fresh.client();
    client.send(Request.delete("/v1/watches/removed"));
    client.send(Request.put("/v1/watches/silenced", Map.of("a", List.of("x"))));
    client.send(Request.delete("/v1/mutes/dns"));
    Await.until("the lifting", client::summary, summary -> summary.mutes().isEmpty());

    resume().requireSuccess();

    assertThat(client.send(Request.get("/v1/watches")).body())
        .contains("silenced")
        .doesNotContain("removed", "127.0.0.1");
    assertThat(client.summary().mutes()).isEmpty();
  }

  @Test
  void aPrefixThatIsSetMeanwhileCostsNoWebhookAndOneThatIsWithdrawnIsReported() {
    old.client().save(Handmade.line("a", "b"));
    watchWithWebhook("feed");
    backup();
    restore("--without-webhooks").requireSuccess();
    Client client = fresh.client();
    allow(client, "http://127.0.0.1:2/other/");

    resume().requireSuccess();
    assertThat(client.send(Request.get("/v1/backup/watches/feed")).body()).doesNotContain(HOOKS);
    restore("--resume", "--with-webhooks").requireSuccess();
    assertThat(client.send(Request.get("/v1/backup/watches/feed")).body()).contains(HOOKS);

    fresh.stopAll();
    fresh = clusters.start(ClusterSpec.ofNodes(1));
    allow(fresh.client(), HOOKS);
    restore("--without-webhooks").requireSuccess();
    allow(fresh.client(), HOOKS + "only-this/");
    Command resumed = restore("--resume", "--with-webhooks");
    assertThat(resumed.output()).contains("The watch feed gets no webhook");
    assertThat(resumed.exitCode()).isEqualTo(1);
  }

  @Test
  void aCommandThatWasHeldUpOverwritesNoNewerHold() throws Exception {
    for (String id : List.of("first", "second")) {
      old.client().send(Request.put("/v1/holds/" + id, Map.of("keep", "src == 'old'")));
    }
    backup();
    Client client = fresh.client();
    Supplier<String> holds = () -> client.send(Request.get("/v1/holds")).body();
    try (var proxy =
        new StallingProxy(
            fresh.endpoint(0).url().getPort(), Pattern.compile("GET /v1/holds/second"))) {
      Process command = startRestoreThrough(proxy);
      try {
        Await.until("the first hold", holds, all -> all.contains("first"));
        client.send(Request.put("/v1/holds/second", Map.of("keep", "src == 'new'")));
        proxy.release();
        assertThat(command.waitFor(Await.LIMIT)).isTrue();
      } finally {
        command.destroyForcibly();
      }
    }

    assertThat(holds.get()).contains("'new'");
    assertThat(dir.resolve("log")).content().contains("Another change has come first");
  }

  @Test
  void resumingACommandThatWasKilledAsItBeganChoosesNoHold() throws Exception {
    old.client().send(Request.put("/v1/holds/case", Map.of("keep", "src == 'old'")));
    backup();
    Client client = fresh.client();
    client.send(Request.put("/v1/holds/case", Map.of("keep", "src == 'new'")));
    try (var proxy =
        new StallingProxy(fresh.endpoint(0).url().getPort(), Pattern.compile("GET /v1/holds"))) {
      Process command = startRestoreThrough(proxy);
      try {
        Await.until(
            "the beginning", () -> client.send(Request.get("/v1/restore")), it -> it.isSuccess());
      } finally {
        command.destroyForcibly().onExit().join();
      }
    }

    assertThat(resume().output()).contains("add --resume to keep this one");
    resume().requireSuccess();
  }

  @Test
  void noCutDropsWhatAFailedTaggingWasToSpare() {
    saveLinkWithAllTheTagsThatItMayHave();
    old.client().save(Handmade.line("b", "evil") + Handmade.line("c", "noise"));
    var tagging = Map.of("tag", "case", "where", "dst == 'evil' // the incident");
    assertThat(order(old.client(), "/v1/taggings/t", tagging).state()).isEqualTo(Job.State.FAILED);
    backup();

    Command restored = restore();
    order(fresh.client(), "/v1/cuts/early", Map.of("drop", "!('case' in tags)"));
    assertThat(fresh.client().summary().links()).as("until the hold is confirmed").isEqualTo(3);
    Holds holds = fresh.client().send(Request.get("/v1/holds")).as(Holds.class);
    for (var hold : holds.holds().entrySet()) {
      String keep = hold.getValue().keep();
      assertThat(keep).contains("evil");
      Script.run("hold", "set", hold.getKey(), "--where", keep, "--dir", fresh.dir())
          .requireSuccess();
    }
    order(fresh.client(), "/v1/cuts/rest", Map.of("drop", "!('case' in tags)"));

    assertThat(fresh.client().summary().links()).isEqualTo(2);
    assertThat(restored.output()).contains("lacks the tag case of the tagging t");
    restored.requireSuccess();
    Request byOldCommand = Request.get("/v1/backup");
    assertThat(old.client().send(byOldCommand).toString()).contains("Upgrade the command");
  }

  /** As a page of a backup, which saves five hundred taggings. */
  private void saveLinkWithAllTheTagsThatItMayHave() {
    List<String> tags =
        IntStream.range(0, Link.MAX_TAGS_AFTER_TAGGINGS).mapToObj(i -> "t" + i).toList();
    var chunk = new ChunkBuilder();
    chunk.add(new Link("a", "evil", Instant.EPOCH, "", tags));
    byte[] page =
        CborCodec.encode(Map.of("version", 2, "chunks", List.of(PackedChunk.of(chunk.take()))));
    var request =
        new Request("PUT", "/v1/restore/streams/s?sequence=0", Map.of(), ByteBuffer.wrap(page));
    assertThat(old.client().send(request).isSuccess()).isTrue();
  }

  private void watchWithWebhook(String... ids) {
    allow(old.client(), HOOKS);
    for (String id : ids) {
      var watch = Map.of("a", List.of("x"), "webhook", HOOKS + id);
      assertThat(old.client().send(Request.put("/v1/watches/" + id, watch)).isSuccess()).isTrue();
    }
  }

  private static void allow(Client client, String prefix) {
    client.send(Request.put("/v1/webhook-prefixes", Map.of("prefixes", List.of(prefix))));
  }

  private static Job order(Client client, String path, Map<String, String> body) {
    client.send(Request.put(path, body)).as(Job.class);
    return Await.until(
        path,
        () -> client.send(Request.get(path)).as(Job.class),
        job -> job.state() != Job.State.QUEUED && job.state() != Job.State.RUNNING);
  }

  private void backup() {
    Script.run(
            "backup", "--to", dir.resolve("backup"), "--with-webhook-secrets", "--dir", old.dir())
        .requireSuccess();
  }

  private Command restore(String... options) {
    Stream<Object> words =
        Stream.of("restore", "--from", dir.resolve("backup"), "--dir", fresh.dir());
    return Script.run(Stream.concat(words, Stream.of(options)).toArray());
  }

  private Process startRestoreThrough(StallingProxy proxy) throws Exception {
    return Script.startWith(
        Map.of("RINGSTREAM_TOKEN", fresh.token()),
        dir.resolve("log"),
        "restore",
        "--from",
        dir.resolve("backup"),
        "--url",
        proxy.endpoint());
  }

  private Command resume() {
    return restore("--resume");
  }
}
