package io.ringstream.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.ringstream.api.Json;
import io.ringstream.harness.cluster.Command;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/**
 * Takes posts over HTTPS on loopback, and refuses those that the manuals of Slack's incoming
 * webhooks and of Splunk's HTTP Event Collector say are refused.
 */
final class ChatAndSiemStandIn implements AutoCloseable {
  static final String SLACK = "/services/T0/B0/secret";
  static final String SPLUNK = "/services/collector/event";
  static final String SPLUNK_AUTHORIZATION = "Splunk 7";

  private static final String PASSWORD = "stand-in";
  private static final Set<String> EVENT_KEYS =
      Set.of("time", "host", "source", "sourcetype", "index", "fields", "event");

  final List<JsonNode> messages = new CopyOnWriteArrayList<>();
  final List<JsonNode> events = new CopyOnWriteArrayList<>();
  private final Path keys;
  private final HttpsServer server;

  ChatAndSiemStandIn(Path folder) throws IOException, GeneralSecurityException {
    keys = folder.resolve("stand-in.p12");
    Command.run(
            List.of(
                System.getProperty("java.home") + "/bin/keytool",
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=stand-in",
                "-ext",
                "san=ip:127.0.0.1",
                "-storepass",
                PASSWORD,
                "-keystore",
                keys.toString()))
        .requireSuccess();
    var managers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    managers.init(
        KeyStore.getInstance(keys.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
    var tls = SSLContext.getInstance("TLS");
    tls.init(managers.getKeyManagers(), null, null);
    server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.createContext(SLACK, this::takeMessage);
    server.createContext(SPLUNK, this::takeEvent);
    server.start();
  }

  /** With these, a JVM trusts this server. */
  String javaOptions() {
    return "-Djavax.net.ssl.trustStore=" + keys + " -Djavax.net.ssl.trustStorePassword=" + PASSWORD;
  }

  String url(String path) {
    return "https://127.0.0.1:" + server.getAddress().getPort() + path;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void takeMessage(HttpExchange post) throws IOException {
    JsonNode body = Json.MAPPER.readTree(post.getRequestBody());
    if (!"application/json".equals(post.getRequestHeaders().getFirst("Content-Type"))) {
      reply(post, 400, "invalid_payload");
    } else if (body.path("text").asText().isEmpty()) {
      reply(post, 400, "no_text");
    } else {
      messages.add(body);
      reply(post, 200, "ok");
    }
  }

  private void takeEvent(HttpExchange post) throws IOException {
    JsonNode body = Json.MAPPER.readTree(post.getRequestBody());
    if (!SPLUNK_AUTHORIZATION.equals(post.getRequestHeaders().getFirst("Authorization"))) {
      reply(post, 403, "{\"code\":4}");
    } else if (!body.hasNonNull("event")) {
      reply(post, 400, "{\"code\":12}");
    } else if (!body.propertyStream().allMatch(field -> EVENT_KEYS.contains(field.getKey()))) {
      reply(post, 400, "{\"code\":6}");
    } else {
      events.add(body);
      reply(post, 200, "{\"text\":\"Success\",\"code\":0}");
    }
  }

  private static void reply(HttpExchange post, int status, String body) throws IOException {
    post.sendResponseHeaders(status, body.length());
    post.getResponseBody().write(body.getBytes(UTF_8));
    post.close();
  }
}
