package io.ringstream.harness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.api.Job;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.Folders;
import io.ringstream.harness.cluster.Io;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code ringstream check}, on the folder of a node that has every kind of file. */
@Tag("long")
class CheckIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final String RUN = "\\d+-\\d+\\.run";
  private static final String RETIRED_STAGE = "\\d+-\\d+\\.stage";
  private static final String ERA_NAMES = "1-2\\.names";
  private static final String BASE_NAMES = "0-1\\.names";
  private static final String BASE_TREE = "0-1\\.tree";
  private static final List<String> KINDS =
      List.of(
          "identity",
          "plan",
          "purged",
          "snapshot.*",
          "log_.*",
          ".*\\.segment",
          ERA_NAMES,
          RUN,
          RETIRED_STAGE,
          BASE_NAMES,
          BASE_TREE);

  private static LocalCluster cluster;
  private static Answer.Summary summary;
  private static Command whileRunning;

  @BeforeAll
  static void fillAndKill() {
    cluster = clusters.start(Ring.withTinyStages(3));
    Client client = cluster.client();
    for (int batch = 0; batch < 30; batch++) {
      client.save(Handmade.lines(1_000, i -> Handmade.line("a" + i, "b" + i)));
    }
    client.jobCut("one", "src == 'a1'");
    client.awaitCut("one", Job::purged);
    client.save(
        Handmade.lines(3 * Ring.TINY_ERA_PER_NODE + 1_000, i -> Handmade.line("hub", "c" + i)));
    Await.until(
        "a base, one retired stage, and only the builder in memory",
        client::status,
        status -> status.whole() && Ring.serving(status).stages().getFirst().index() == 2);
    summary = client.summary();
    whileRunning = check();
    cluster.killAll();
  }

  @Test
  void refusesTheFolderOfARunningNode() {
    assertThat(whileRunning.output()).contains("stop it first").hasLineCount(1);
    assertThat(whileRunning.exitCode()).isEqualTo(2);
  }

  @Test
  void findsNothingWrongAfterAKill() {
    assertThat(check().output()).contains("all are sound");
    assertThat(check().exitCode()).isZero();
  }

  @Test
  void namesAnyFileWithAFlippedBit() throws IOException {
    for (String kind : KINDS) {
      Path file = largest(kind);
      assertDamage(checkWith(file, CheckIT::flip), file + " is damaged");
    }
  }

  @Test
  void namesAnyFileThatIsCutShort() throws IOException {
    for (String kind :
        List.of(
            "plan",
            "raft-meta",
            "raft-meta.conf",
            "snapshot.*",
            ".*\\.segment",
            ERA_NAMES,
            RUN,
            RETIRED_STAGE,
            BASE_TREE)) {
      Path file = largest(kind);
      assertDamage(
          checkWith(file, bytes -> Arrays.copyOf(bytes, bytes.length - 3)), file + " is damaged");
    }
  }

  @Test
  void findsAChangedWordInTheAuditLog() throws IOException {
    Path file =
        Folders.files(cluster.data(0)).keySet().stream()
            .filter(it -> it.startsWith(cluster.data(0).resolve("control")))
            .filter(it -> text(it).contains("cut.ordered"))
            .findFirst()
            .orElseThrow();
    byte[] changed = text(file).replace("cut.ordered", "tag.ordered").getBytes(ISO_8859_1);
    assertDamage(checkWith(file, _ -> changed), file + " is damaged");
  }

  @Test
  void missesNoSegmentSnapshotOrVote() throws IOException {
    assertDamage(checkWith(largest("raft-meta"), _ -> null), "vote are missing");
    assertDamage(checkWith(largest(".*\\.segment"), _ -> null), "lacks the segment");
    assertDamage(checkWith(largest("snapshot.*"), _ -> null), "are missing");
  }

  @Test
  void findsADamagedMarkAndMissesTheAuditLog() throws IOException {
    Path mark = largest("synced");
    assertDamage(checkWith(mark, CheckIT::flip), mark + " is damaged");

    Path first = cluster.data(0).resolve("history/audit/000000000000");
    assertDamage(checkWith(first, _ -> null), "lacks entries of the audit log from 1 on");
  }

  @Test
  void warnsAgainstDeletingADamagedSegmentThatTheNodeHasKept() throws IOException {
    Path segment = largest(".*\\.segment");
    Path kept = Files.move(segment, segment.resolveSibling(segment.getFileName() + ".damaged"));
    Command check = check();
    Files.move(kept, segment);
    assertDamage(check, "Do not delete those");
  }

  @Test
  void missesNothingThatTheMetadataSaysTheNodeHolds() throws IOException {
    Path data = cluster.data(0);
    Path away = cluster.dir().resolve("away");
    for (Path lost :
        List.of(
            data.resolve("shard-0"),
            data.resolve("shard-0/log"),
            data.resolve("control"),
            data.resolve("plan"),
            largest(ERA_NAMES),
            largest(RUN),
            largest(RETIRED_STAGE),
            largest(BASE_TREE))) {
      Files.move(lost, away);
      Command check = check();
      Files.move(away, lost);
      assertDamage(check, lost + " is missing");
    }
    assertDamage(checkWith(largest("terms"), CheckIT::flip), "terms is damaged");
  }

  @Test
  void fileOfALaterReleaseStopsTheCheckAndTheNodeInOneSentence() throws IOException {
    Path config = cluster.dir().resolve("node-0/node.conf");
    for (String kind : List.of("identity", "plan", "snapshot.*")) {
      Path file = largest(kind);
      byte[] sound = Files.readAllBytes(file);
      Files.write(file, ofALaterVersion(sound.clone()));
      for (Command refused : List.of(check(), Script.run("node", "--config", config))) {
        assertThat(refused.output())
            .endsWith("run the release that wrote it.\n")
            .contains(file + " has format 99")
            .doesNotContain("Exception");
        assertThat(refused.exitCode()).isEqualTo(2);
      }
      Files.write(file, sound);
    }
  }

  @Test
  void doingWhatItSaysMendsASegment() throws IOException {
    Path file = largest(".*\\.segment");
    assertDamage(checkWith(file, CheckIT::flip), "Delete that file and start the node");
    Files.delete(file);

    cluster.startAll();
    assertThat(cluster.client().summary()).isEqualTo(summary);
    cluster.stopAll();

    assertThat(check().output()).contains("all are sound");
  }

  private static Command check() {
    return Script.run("check", "--data", cluster.data(0));
  }

  /** Checks with the file changed, or deleted if the change is to null, and then puts it back. */
  private static Command checkWith(Path file, UnaryOperator<byte[]> change) throws IOException {
    byte[] sound = Files.readAllBytes(file);
    byte[] changed = change.apply(sound.clone());
    Files.delete(file);
    if (changed != null) {
      Files.write(file, changed);
    }
    Command check = check();
    Files.write(file, sound);
    return check;
  }

  private static void assertDamage(Command check, String words) {
    assertThat(check.output()).contains(words).contains("1 fault.").hasLineCount(3);
    assertThat(check.exitCode()).isEqualTo(1);
  }

  private static Path largest(String name) {
    return Folders.files(cluster.data(0)).entrySet().stream()
        .filter(file -> file.getKey().getFileName().toString().matches(name))
        .max((a, b) -> Long.compare(a.getValue().size(), b.getValue().size()))
        .orElseThrow()
        .getKey();
  }

  private static String text(Path file) {
    return Io.get(() -> Files.readString(file, ISO_8859_1));
  }

  private static byte[] flip(byte[] bytes) {
    bytes[14] ^= 1;
    return bytes;
  }

  private static byte[] ofALaterVersion(byte[] bytes) {
    ByteBuffer file = ByteBuffer.wrap(bytes).putInt(Integer.BYTES, 99);
    var checksum = new CRC32C();
    checksum.update(bytes, 0, bytes.length - Integer.BYTES);
    file.putInt(bytes.length - Integer.BYTES, (int) checksum.getValue());
    return bytes;
  }
}
