package io.ringstream.harness.shippers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.Io;
import io.ringstream.harness.cluster.PortBlock;
import io.ringstream.harness.http.Await;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A real S3 server, SeaweedFS, on the loopback address. It checks signatures, and has a bucket. */
public final class S3Server implements AutoCloseable {
  public static final String BUCKET = "backups";
  public static final String REGION = "us-east-1";
  public static final String ACCESS_KEY = "test-access-key";
  public static final String SECRET_KEY = "test-secret-key";

  private static final List<String> PARTS = List.of("s3", "master", "volume", "filer");

  private final Path folder;
  private final PortBlock ports = PortBlock.claim();
  private Background process;

  private S3Server(Path folder) {
    this.folder = folder;
    this.process = launch();
  }

  /** Skips the test if SeaweedFS is missing, except in CI, where it fails. */
  public static S3Server start(Path folder) {
    boolean installed =
        Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
            .anyMatch(place -> Files.isExecutable(Path.of(place, "weed")));
    String missing = "This test needs SeaweedFS's program weed on the PATH.";
    if ("true".equals(System.getenv("CI"))) {
      assertThat(installed).as(missing).isTrue();
    }
    assumeTrue(installed, missing);
    var server = new S3Server(Io.get(() -> Files.createDirectories(folder)).toAbsolutePath());
    try {
      server.awaitStatus("", "200|409", "-X", "PUT");
      server.awaitStatus("/probe", "200", "-X", "PUT", "--data", "probe");
      return server;
    } catch (RuntimeException failure) {
      server.close();
      throw failure;
    }
  }

  public String endpoint() {
    return "http://127.0.0.1:" + ports.first();
  }

  /** What a command needs in its environment to reach this server. */
  public Map<String, String> environment() {
    return Map.of(
        "AWS_ENDPOINT_URL", endpoint(),
        "AWS_REGION", REGION,
        "AWS_ACCESS_KEY_ID", ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY", SECRET_KEY);
  }

  /** The same cluster, with nodes that have this server's settings. */
  public ClusterSpec reachedBy(ClusterSpec cluster) {
    return reachedBy(cluster, endpoint());
  }

  /** The same, through a proxy. */
  public ClusterSpec reachedBy(ClusterSpec cluster, String endpoint) {
    var script = new StringBuilder("#!/bin/sh\n");
    environment().forEach((name, value) -> script.append("export %s=%s\n".formatted(name, value)));
    script.append("AWS_ENDPOINT_URL=%s exec '%s' \"$@\"\n".formatted(endpoint, cluster.launcher()));
    var runnable =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
    return cluster.launchedBy(
        Io.get(
            () ->
                Files.writeString(
                    Files.createTempFile(folder, "ringstream", "", runnable), script)));
  }

  public void kill() {
    process.kill();
  }

  /** Kills it if it runs. Returns once it serves its old objects, and takes new ones. */
  public void restart() {
    kill();
    process = launch();
    awaitStatus("/probe", "200");
    awaitStatus("/probe", "200", "-X", "PUT", "--data", "probe");
  }

  @Override
  public void close() {
    kill();
    ports.close();
  }

  private Background launch() {
    String identities =
        """
        {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
        """
            .formatted(ACCESS_KEY, SECRET_KEY);
    Path config = Io.get(() -> Files.writeString(folder.resolve("s3.json"), identities));
    var words =
        new ArrayList<>(
            List.of(
                "weed",
                "-logtostderr=true",
                "server",
                "-dir=" + folder,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=1024",
                "-volume.max=100",
                "-volume.minFreeSpace=0",
                "-s3",
                "-s3.config=" + config,
                "-s3.port.iceberg=0"));
    int port = ports.first();
    for (String part : PARTS) {
      words.add("-%s.port=%d".formatted(part, port++));
      words.add("-%s.port.grpc=%d".formatted(part, port++));
    }
    return Io.get(() -> new Background(words, Map.of(), folder));
  }

  private void awaitStatus(String key, String wanted, String... options) {
    var words = new ArrayList<>(List.of("curl", "--silent", "--noproxy", "*", "--max-time", "10"));
    words.addAll(List.of("--aws-sigv4", "aws:amz:" + REGION + ":s3"));
    words.addAll(List.of("--user", ACCESS_KEY + ":" + SECRET_KEY));
    words.addAll(List.of("--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"));
    words.addAll(List.of("--output", "/dev/null", "--write-out", "%{http_code}"));
    words.addAll(List.of(options));
    words.add(endpoint() + "/" + BUCKET + key);
    Await.until(
        "the S3 server in " + folder, () -> Command.run(words).output(), it -> it.matches(wanted));
  }
}
