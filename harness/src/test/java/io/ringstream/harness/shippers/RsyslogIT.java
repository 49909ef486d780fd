package io.ringstream.harness.shippers;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.ringstream.api.Token;
import io.ringstream.client.Ringstream;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Io;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Runs the configuration in {@code docs/agents.md}. Needs {@code rsyslogd} on the path, with its
 * module omelasticsearch, as {@code .ci/run} provides them.
 */
@Tag("long")
class RsyslogIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  /** By default, rsyslog gives its batch up within this time. */
  private static final Duration USUAL_STOP = Duration.ofSeconds(4);

  private static final int RECORDS = 2000;
  private static final String QUESTION =
      """
      {"timestamp":"2026-01-01T00:00:00Z","event_type":"dns","src_ip":"10.0.0.1",\
      "dest_ip":"10.0.0.53","dns":{"type":"query","rrname":"n%d.example"}}""";

  @Test
  void losesNothingThatANodeHoldsBack(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws Exception {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    URI url = cluster.endpoint(0).url();
    String secret;
    try (var admin =
        Ringstream.at(List.of(url)).token(cluster.token()).timeout(Await.LIMIT).connect()) {
      secret = admin.tokens().create("branch", Token.Role.SENSOR);
      admin.tokens().limit("branch", new Token.Limits(null, null, 100L));
    }
    List<String> words = command(folder, url, RECORDS);

    try (var stopped = new Background(words, Map.of("RINGSTREAM_TOKEN", secret), folder)) {
      Path own = folder.resolve("own.log");
      Await.until(
          "a batch that is held back",
          () -> Files.exists(own) && Io.get(() -> Files.readString(own)).contains("suspending"),
          it -> it);
      cluster.pause(0);
      stopped.signal("TERM");
      Thread.sleep(USUAL_STOP);
    } finally {
      cluster.resume(0);
    }
    try (var _ = new Background(words, Map.of("RINGSTREAM_TOKEN", secret), folder)) {
      Await.until(
          "every record's link", cluster.client()::summary, it -> it.entities() == RECORDS + 1);
    }

    assertThat(folder.resolve("own.log")).content().contains("suspending");
  }

  @Test
  @ExpectedToFail(
      value = "rsyslog takes a balancer's own 503 for success",
      withExceptions = AssertionError.class)
  void sendsAgainWhatABalancerRefuses(@TempDir Path folder) throws Exception {
    var posts = new Semaphore(0);
    var balancer = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    balancer.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(503, -1);
          exchange.close();
          posts.release(exchange.getRequestMethod().equals("POST") ? 1 : 0);
        });
    balancer.start();
    URI url = URI.create("http://127.0.0.1:" + balancer.getAddress().getPort());
    try (var _ =
        new Background(command(folder, url, 1), Map.of("RINGSTREAM_TOKEN", "any"), folder)) {
      checkState(posts.tryAcquire(Await.LIMIT.toSeconds(), SECONDS), "There was no first try.");

      assertThat(posts.tryAcquire(4, SECONDS)).as("a second try").isTrue();
    } finally {
      balancer.stop(0);
    }
  }

  private static List<String> command(Path folder, URI url, int records) throws IOException {
    Path log =
        Files.write(
            folder.resolve("eve.json"),
            IntStream.range(0, records).mapToObj(QUESTION::formatted).toList());
    Path page = Path.of(System.getProperty("ringstream.home"), "docs", "agents.md");
    String documented = Files.readString(page).split("```rsyslog")[1].split("```")[0];
    Path file =
        Files.writeString(
            folder.resolve("rsyslog.conf"),
            "global(processInternalMessages=\"on\" workDirectory=\"%s\")\naction(type=\"omfile\" file=\"%<s/own.log\")"
                    .formatted(folder)
                + documented
                    .replace("https://ringstream:7400", url.toString())
                    .replace("tls.cacert=\"/etc/ringstream/ca.pem\"", "")
                    .replace("/var/log/suricata/eve.json", log.toString()));
    return List.of("rsyslogd", "-n", "-f", file.toString(), "-i", "NONE");
  }
}
