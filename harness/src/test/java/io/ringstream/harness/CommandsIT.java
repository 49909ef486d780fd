package io.ringstream.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.ringstream.api.Json;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The commands, typed into a shell. The tests share a cluster, and each has its own entities. */
@Tag("long")
class CommandsIT {
  @RegisterExtension static final Clusters clusters = new Clusters();
  private static LocalCluster cluster;

  @TempDir Path dir;

  @BeforeAll
  static void startCluster() {
    cluster = clusters.start(ClusterSpec.ofNodes(1));
  }

  @Test
  void whatIsSentCanBeAskedAbout() throws IOException {
    assertThat(
            ok("printf 'a1 a2\\na2 a3\\n' | ringstream send --format edges --tag t --sensor tap"))
        .contains("Saved 2 links");
    assertThat(ok("ringstream connected a1 a3")).startsWith("Connected.");
    assertThat(shell("ringstream connected a1 nobody").exitCode()).isEqualTo(1);
    assertThat(json("ringstream group a1").get("size").asInt()).isEqualTo(3);
    assertThat(ok("ringstream members a1 2>/dev/null").lines())
        .containsExactlyInAnyOrder("a1", "a2", "a3");
    assertThat(ok("ringstream path a3 a1"))
        .containsSubsequence("a3", "<-", "seen by tap  tagged t", "a2", "<-", "a1")
        .doesNotContain("->");
    assertThat(ok("ringstream path a1 a3"))
        .containsSubsequence("a1", "->", "a2", "->", "a3")
        .doesNotContain("<-");
    assertThat(ok("ringstream status")).contains("Healthy", "builder");
  }

  @Test
  void linksFromAFileAreSeenByThatFileAndTimesInSecondsAreWarnedOf(@TempDir Path folder)
      throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("flows.json"),
            "{\"src\":\"f1\",\"dst\":\"f2\",\"time\":1767225600,\"kind\":\"tcp/22\"}\n");

    assertThat(ok("ringstream send '" + file + "' 2>&1")).contains("look like seconds");
    assertThat(ok("ringstream path f1 f2")).contains("tcp/22  seen by flows.json  sent by admin");
  }

  @Test
  void aNameWithoutItsPrefixIsNoAllClear() {
    ok("printf 'host:10.77.0.1 domain:x.test\\n' | ringstream send --format edges");

    for (String question : List.of("connected 10.77.0.1 X.test", "path 10.77.0.1 X.test")) {
      assertThat(shell("ringstream " + question).output())
          .contains(" names 10.77.0.1. Did you mean host:10.77.0.1?", "mean domain:x.test?")
          .doesNotContain("Not connected");
    }
    for (String question : List.of("group 10.77.0.1", "members 10.77.0.1", "export 10.77.0.1")) {
      Command unknown = shell("ringstream " + question);
      assertThat(unknown.output()).contains("Did you mean host:10.77.0.1?");
      assertThat(unknown.exitCode()).isEqualTo(1);
    }
  }

  @Test
  void theLinksOfAnEntityCanBeListedFilteredAndExported() throws IOException {
    ok("printf 'host:10.88.0.1 dc\\nhost:10.88.0.2 dc\\n' | ringstream send --format edges");
    ok(
        "yes 'host:10.88.0.1 host:10.88.0.2' | head -120 | ringstream send --format edges --tag rdp");

    assertThat(ok("ringstream search 10.88.0.0/24")).contains("host:10.88.0.1\nhost:10.88.0.2\n");
    assertThat(ok("ringstream neighbors host:10.88.0.1")).containsPattern("120 .* host:10.88.0.2");
    assertThat(ok("ringstream links host:10.88.0.1")).contains("100 links; --all lists the rest");
    assertThat(ok("ringstream links --where '\"rdp\" in tags' --format csv 2>/dev/null").lines())
        .hasSize(121);
    assertThat(ok("ringstream path host:10.88.0.1 host:10.88.0.2"))
        .contains("tagged rdp", "No chain is shorter")
        .doesNotContain("dc");
    assertThat(ok("ringstream path host:10.88.0.1 host:10.88.0.2 --where 'size(tags) == 0'"))
        .contains("dc");
    assertThat(ok("ringstream reach dc --hops 1")).contains("1  host:10.88.0.2  via dc", "3 rows.");
    for (String question : List.of("neighbors dc", "links dc", "reach dc")) {
      assertThat(ok("ringstream " + question + " --format graphml").lines())
          .filteredOn(line -> line.startsWith("<node ") || line.startsWith("<edge "))
          .hasSize(5);
      assertThat(shell("ringstream " + question.replace("dc", "10.88.0.1")).output())
          .contains("Did you mean host:10.88.0.1?");
    }
    assertThat(shell("ringstream search 10.88 --limit 1 --format ndjson").exitCode()).isEqualTo(3);
  }

  @Test
  void groupsCanBeListedAndExported() throws IOException {
    ok("printf '=x <y>\\n' | ringstream send --format edges");
    assertThat(ok("ringstream groups --max-size 2 --all")).containsAnyOf("  =x\n", "  <y>\n");
    assertThat(ok("ringstream groups --histogram")).contains("2 to 3");
    assertThat(json("ringstream hubs --limit 2").get("hubs")).hasSize(2);
    assertThat(ok("echo =x | ringstream lookup")).containsPattern("2  \\w{32}  =x");
    assertThat(ok("ringstream export --tree =x")).contains("\"'=x\",\"<y>\"", "2 members");
  }

  @Test
  void folderOfCompressedZeekLogsLoadsWholeThoughOnlyItsFirstLinesDescribeIt() throws IOException {
    String header = "#separator \\x09\n#path\tconn\n#fields\tts\tid.resp_h\tid.orig_h\n";
    String rows = lines(60_000, "1767225600.5\t10.9.0.1\t10.9.1.1") + "broken\n";
    try (var log = new GZIPOutputStream(Files.newOutputStream(dir.resolve("conn.log.gz")))) {
      log.write((header + rows).getBytes(UTF_8));
    }
    Files.writeString(dir.resolve("README"), "Logs, of a sort\n");
    long before = json("ringstream summary").get("links").asLong();
    assertThat(ok("ringstream send ."))
        .contains("Saved 60,000 links", "Skipped 1 record", "conn.log.gz:60004:", "Left out");
    assertThat(json("ringstream summary").get("links").asLong()).isEqualTo(before + 60_000);
  }

  @Test
  void tableOfUnknownTitlesIsRefusedUntilItsColumnsAreStated() throws IOException {
    Files.writeString(
        dir.resolve("table"), "Connexions\nSite;Poste;Compte\nlyon;t1;t2\nlyon;t3;t4\n");

    Command refused = shell("ringstream send --format csv table");
    assertThat(refused.output()).contains("--columns");
    assertThat(refused.exitCode()).isEqualTo(2);

    assertThat(ok("ringstream send --columns src=Compte,dst=Poste table"))
        .contains("Saved 2 links", "table:1: this line comes before the header");
    assertThat(ok("ringstream members t1 2>/dev/null").lines())
        .containsExactlyInAnyOrder("t1", "t2");
  }

  @Test
  void badLinkIsReportedAtItsLineInTheFile() throws IOException {
    String good = lines(50_000, "{\"src\":\"b1\",\"dst\":\"b2\"}");
    Files.writeString(dir.resolve("links"), good + "{\"src\":\"b1\"}\n");
    Command send = shell("ringstream send links");
    assertThat(send.output()).contains("links:50001: dst is missing", "were not saved");
    assertThat(send.exitCode()).isEqualTo(2);
  }

  @Test
  void growingFileIsFollowedThroughARotation() throws Exception {
    Path log = Files.writeString(dir.resolve("log"), "c1 c2\nc2 c");
    Path output = dir.resolve("output");
    Process send =
        Script.start(
            output,
            "send",
            "--follow",
            "--columns=src,dst",
            log,
            "--state",
            dir.resolve("state"),
            "--dir",
            cluster.dir());
    try {
      awaitConnected("c1 c2");
      Files.writeString(log, "3\n", APPEND);
      Files.move(log, dir.resolve("log.1"));
      Files.writeString(log, "c3 c4\n");
      awaitConnected("c1 c4");
    } finally {
      send.destroy();
      send.waitFor();
    }
    assertThat(output).content().contains("Saved 3 links");
  }

  @Test
  void cutAsksFirstAndSparesWhatWasTagged() throws IOException {
    ok("printf 'd1 d2 1000\\nd2 d3 1000\\n' | ringstream send --format edges --sensor old");
    ok("ringstream tag evidence --entity d3");
    String cut =
        "ringstream cut --id old --older-than 30d --where 'sensor == \"old\"' --except-tag evidence";
    assertThat(shell(cut).exitCode()).isEqualTo(2);
    assertThat(shell("echo n | " + cut).output())
        .contains("1 link would go", "Nothing was ordered");
    assertThat(ok("ringstream cut list")).doesNotContain("old");
    assertThat(ok("echo y | " + cut)).contains("1 link dropped");
    assertThat(json("ringstream group d3").get("size").asInt()).isEqualTo(2);
    assertThat(json("ringstream cut show old").get("state").asText()).isEqualTo("done");
    assertThat(shell("ringstream cut cancel old").exitCode()).isEqualTo(2);
  }

  @Test
  void cutAsksAgainIfMoreLinksMatchThanItAskedAbout() {
    ok("echo q1 q2 | ringstream send --format edges --sensor asked");

    shell(
        """
        { for try in $(seq 600); do grep -qs y/N asked && break; sleep 0.1; done
          yes q1 q2 | head -200 | ringstream send --format edges --sensor asked >/dev/null
          echo y
        } | ringstream cut --id asked --where 'sensor == "asked"' >asked 2>&1
        """);

    assertThat(dir.resolve("asked")).content().contains("1 link would go", "201 links would go");
    assertThat(ok("ringstream cut list")).doesNotContain("asked");
  }

  @Test
  void holdSavesLinksFromASlipAndTheCutCarriesALimit() throws IOException {
    ok("echo h1 h2 | ringstream send --format edges --sensor slip");
    ok("echo h2 h3 1000 | ringstream send --format edges --sensor slip");
    assertThat(
            ok(
                "ringstream hold set recent --where 'sensor == \"slip\" && now - duration(\"720h\") < time'"))
        .contains("recent");
    String cut = "ringstream cut --yes --where 'sensor == \"slip\"' --id ";

    Command limited = shell(cut + "none --max-dropped 0");
    assertThat(limited.output()).contains("failed, and changed nothing");
    assertThat(limited.exitCode()).isEqualTo(1);
    assertThat(ok(cut + "slip"))
        .contains(
            "1 link would go",
            "Holds save 1 matching link",
            "1 link dropped",
            "1 of them by a hold");
    assertThat(json("ringstream cut show slip").get("max_dropped").asLong()).isEqualTo(101);
    assertThat(ok(cut + "slip"))
        .as("the same command again")
        .contains("1 link dropped", "nothing new is ordered");
    assertThat(ok("ringstream connected h1 h2")).startsWith("Connected.");
    assertThat(ok("ringstream hold lift recent")).contains("There are no holds");
  }

  @Test
  void taggingThatMatchesNothingFails() {
    ok("echo host:10.7.7.7 e2 | ringstream send --format edges");
    Command nothing = shell("ringstream tag ev1 --entity 10.7.7.7");
    assertThat(nothing.exitCode()).isOne();
    assertThat(nothing.output()).contains("Warning: it matched no stored link");
    assertThat(ok("ringstream tag ev1 --entity host:10.7.7.7"))
        .contains("1 link matched")
        .doesNotContain("Warning");
  }

  @Test
  void faultInAPredicateIsPointedAt() {
    Command cut = shell("ringstream cut --where 'true && colour'");
    assertThat(cut.output()).startsWith("  true && colour\n          ^\n");
    assertThat(cut.exitCode()).isEqualTo(2);
  }

  @Test
  void muteSplitsAGroupUntilItIsLifted() {
    ok("printf 'e1 hub\\ne2 hub\\ne1 e1\\ne2 e2\\n' | ringstream send --format edges");
    ok("ringstream mute --id hub --entity hub");
    assertThat(shell("ringstream connected e1 e2").output())
        .contains("Not connected", "muted: hub");
    ok("ringstream mute lift hub");
    ok("ringstream connected e1 e2");
  }

  @Test
  void removingAPolicyOrAHoldThatDoesNotExistFails() {
    assertThat(shell("ringstream policy remove weekley").exitCode()).isEqualTo(2);
    assertThat(shell("ringstream hold lift case7").exitCode()).isEqualTo(2);
  }

  @Test
  void policyStandsUntilItIsRemoved() {
    ok("ringstream policy schedule weekly --every 7d --older-than 30d");
    assertThat(ok("ringstream policy")).startsWith("weekly: every 7d, drop (time < now");
    assertThat(ok("ringstream policy remove weekly")).startsWith("No policy");
  }

  @Test
  void hostileNamesAreDisarmed() throws IOException {
    Files.writeString(dir.resolve("links"), "{\"src\":\"@é\",\"dst\":\"f\\u202egpj.exe\"}");
    ok("ringstream send links");
    assertThat(ok("LC_ALL=C ringstream members $'@\\xc3\\xa9'")).contains("f‹U+202E›gpj.exe", "@é");
    assertThat(ok("LC_ALL= LANG=xx_XX.UTF-8 ringstream members $'@\\xc3\\xa9'")).contains("@é");
  }

  @Test
  void unreachableClusterIsNoAnswerAtAll() {
    Command status = shell("ringstream summary --url http://127.0.0.1:1 --timeout 0s");
    assertThat(status.output()).isEqualTo("http://127.0.0.1:1 accepts no connection.\n");
    assertThat(status.exitCode()).isEqualTo(3);
  }

  private void awaitConnected(String pair) {
    Await.until(pair, () -> shell("ringstream connected " + pair).exitCode(), code -> code == 0);
  }

  private JsonNode json(String line) throws IOException {
    return Json.MAPPER.readTree(ok(line + " --json"));
  }

  private String ok(String line) {
    Command command = shell(line);
    command.requireSuccess();
    return command.output();
  }

  private Command shell(String line) {
    return Script.shell(
        "cd '%s'; export RINGSTREAM_CA=%s RINGSTREAM_URL=%s RINGSTREAM_TOKEN=%s; %s"
            .formatted(
                dir,
                cluster.authority().orElse(""),
                cluster.endpoint(0).url(),
                cluster.token(),
                line));
  }

  private static String lines(int count, String line) {
    return (line + "\n").repeat(count);
  }
}
