package io.ringstream.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.LinkFilter;
import io.ringstream.cli.local.Manifest;
import io.ringstream.client.BodyOptions;
import io.ringstream.client.Ringstream;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Mappings, assets and dry runs, from the command and the library. */
class SourcesIT {

  private static final String VPN =
      "rules: [{links: [{src: account(r.user), dst: host(r.from)}]}]\n";

  @RegisterExtension static final Clusters clusters = new Clusters();

  private static LocalCluster cluster;
  private static Ringstream admin;

  @BeforeAll
  static void start() throws IOException {
    cluster = clusters.start(ClusterSpec.ofNodes(3));
    Manifest manifest = Manifest.read(cluster.dir());
    admin = manifest.client(manifest.urls()).timeout(Await.LIMIT).connect();
  }

  @AfterAll
  static void hangUp() {
    admin.close();
  }

  @Test
  void windowsAndZeekMeetInOneEntityForEachMachine(@TempDir Path dir) throws IOException {
    Path windows =
        Files.writeString(
            dir.resolve("events.json"),
            logon("PC1", "ann", "MILL")
                + logon("pc2", "Ann", "MILL.EXAMPLE")
                + logon("PC1", "SYSTEM", "NT AUTHORITY")
                + logon("PC3", "SYSTEM", "NT AUTHORITY"));
    Path zeek =
        Files.writeString(
            dir.resolve("zeek.json"),
            """
        {"_path":"smb_mapping","ts":1767225600,"id.orig_h":"10.0.0.1","id.resp_h":"10.0.0.2"}
        {"_path":"dns","ts":1767225600,"id.orig_h":"10.0.0.9","query":"PC2"}
        """);
    Path assets =
        Files.writeString(
            dir.resolve("assets.csv"),
            "name,address\npc1.mill.example,10.0.0.1\npc2.mill.example,10.0.0.2\n");

    run("assets", "load", assets);
    assertThat(run("send", "--dry-run", windows))
        .contains(
            "account:ann@mill  host:pc2.mill.example",
            "Would save 2 links",
            "2 records: no account");
    assertThat(search("host:pc")).isEmpty();
    assertThat(admin.realms().list().realms()).isEmpty();
    run("send", windows, zeek);

    assertThat(cluster.client().connected("host:pc1.mill.example", "host:10.0.0.9")).isTrue();
    assertThat(search("host:pc"))
        .containsExactlyInAnyOrder("host:pc1.mill.example", "host:pc2.mill.example");
    assertThat(search("host:10.0.0.")).containsExactly("host:10.0.0.9");
  }

  @Test
  void aRetryGetsItsFirstWatermarkWhateverBecameOfItsMapping() {
    byte[] body = "{\"user\":\"bob\",\"from\":\"laptop\"}".getBytes(UTF_8);
    BodyOptions options = BodyOptions.of("changing");
    admin.mappings().set("changing", VPN);
    long first = admin.save("retrying", 0, body, options).watermark();

    for (String changed : List.of(VPN.replace("host", "domain"), "require: false\n" + VPN)) {
      admin.mappings().set("changing", changed);
      assertThat(admin.save("retrying", 0, body, options).watermark()).isEqualTo(first);
    }
    admin.mappings().remove("changing");
    assertThat(admin.save("retrying", 0, body, options).watermark()).isEqualTo(first);
    assertThatThrownBy(() -> admin.save("retrying", 1, body, options))
        .hasMessageContaining("or the name of a mapping");
    assertThat(search("domain:laptop")).isEmpty();

    admin.mappings().set("changing", VPN.replace("host", "domain"));
    admin.save("retrying", 1, body, options);
    assertThat(search("domain:laptop")).as("the refused batch was not taken for saved").hasSize(1);
  }

  @Test
  void filesOfManyBatchesKeepTheirHeaderAndLoseTheirOuterObject(@TempDir Path dir)
      throws IOException {
    String call =
        """
        {"eventTime":"2026-01-01T00:00:00Z","eventSource":"s3","eventName":"GetObject",\
        "sourceIPAddress":"192.0.2.1","userIdentity":{"arn":"arn:aws:iam::1:root"}}""";
    Path trail =
        Files.writeString(
            dir.resolve("trail"), "{\"Records\":[" + (call + ",").repeat(19_999) + call + "]}");
    Path flows =
        Files.writeString(
            dir.resolve("flows"),
            "start dstaddr srcaddr\n" + "1767225600 192.0.2.1 192.0.2.2\n".repeat(30_000));

    assertThat(run("send", trail, flows)).contains("Saved 50,000 links").doesNotContain("Skipped");
  }

  @Test
  void aBackupAndARestartKeepMappingsAndAssets(@TempDir Path dir) throws IOException {
    run("mapping", "set", "vpn", Files.writeString(dir.resolve("vpn.yaml"), VPN));
    admin.assets().load("name\ntill.shop.example\n");
    run("backup", "--to", dir.resolve("backup"));
    LocalCluster restored = clusters.start(ClusterSpec.ofNodes(1));
    Script.run("restore", "--from", dir.resolve("backup"), "--dir", restored.dir())
        .requireSuccess();
    restored.killAll();
    restored.startAll();

    Path log = Files.writeString(dir.resolve("log"), "{\"user\":\"eva\",\"from\":\"TILL\"}");
    Script.run("send", "--format", "vpn", log, "--dir", restored.dir()).requireSuccess();

    assertThat(restored.client().connected("account:eva", "host:till.shop.example")).isTrue();
    assertThat(run("mapping", "show", "vpn")).contains(VPN);
    assertThat(run("audit")).contains("mapping.set", "assets.set");
  }

  private static String run(Object... words) {
    Command command =
        Script.run(Stream.concat(Stream.of(words), Stream.of("--dir", cluster.dir())).toArray());
    command.requireSuccess();
    return command.output();
  }

  private static List<String> search(String pattern) {
    return admin.linkQueries(LinkFilter.NONE).search(pattern, 100).entities();
  }

  private static String logon(String machine, String user, String realm) {
    return """
        {"EventID":4624,"Channel":"Security","@timestamp":"2026-01-01T00:00:00Z",\
        "Hostname":"%s.mill.example","TargetUserName":"%s","TargetDomainName":"%s"}
        """
        .formatted(machine, user, realm);
  }
}
