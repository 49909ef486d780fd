package io.ringstream.harness.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Endpoint;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeHealthTrackerTest {
  @Test
  void aSilentNodeIsSetAsideUntilItAnswersAgain() throws IOException {
    HttpServer refusing = listener();
    HttpServer silent = listener();
    refusing.start();
    List<Endpoint> nodes = List.of(endpoint(refusing), endpoint(silent));
    try (var nodeHealth = new NodeHealthTracker(nodes)) {
      nodeHealth.start();

      Exchange abandoned =
          new TimedSender(nodes, Duration.ZERO, nodeHealth).once(1, Request.get("/"));

      assertThat(abandoned.reply().invitesRetry()).isTrue();
      assertThat(nodeHealth.absences()).extracting(Absence::node).contains(1);
      Await.until("the refusing node to be used", () -> nodeHealth.shuns(0), shunned -> !shunned);
      assertThat(IntStream.generate(nodeHealth::anyNode).limit(100)).containsOnly(0);

      silent.start();
      Await.until("the node to be used again", () -> nodeHealth.shuns(1), shunned -> !shunned);
    } finally {
      refusing.stop(0);
      silent.stop(0);
    }
  }

  /** Takes connections at once, and says 404 to everything once it is started. */
  private static HttpServer listener() throws IOException {
    return HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 50);
  }

  private static Endpoint endpoint(HttpServer server) {
    return new Endpoint(URI.create("http://127.0.0.1:" + server.getAddress().getPort()), null);
  }
}
