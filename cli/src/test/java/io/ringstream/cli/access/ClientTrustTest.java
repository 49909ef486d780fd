package io.ringstream.cli.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.ringstream.api.Refusal;
import io.ringstream.client.Ringstream;
import io.ringstream.platform.config.ConfigFile;
import io.ringstream.platform.config.ConfigKey;
import io.ringstream.platform.config.NodeAddress;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client here trusts our authority, and no other. */
class ClientTrustTest {
  private static final String HOST = "127.0.0.1";

  private final List<HttpsServer> started = new ArrayList<>();
  private final List<Refusal> retried = new ArrayList<>();
  @TempDir Path dir;

  @AfterEach
  void stop() {
    started.forEach(node -> node.stop(0));
  }

  @Test
  void aClientThatTrustsNoNodeGivesUpOnceItHasTriedEach() throws Exception {
    try (var cluster = connect(start("theirs"), start("theirs"))) {
      assertThatThrownBy(cluster::summary).hasMessageContaining("not trusted");
    }
    assertThat(retried).hasSize(1);
  }

  @Test
  void aNodeThatIsNotTrustedIsPassedOver() throws Exception {
    try (var cluster = connect(start("theirs"), start("ours"))) {
      assertThat(cluster.summary().watermark()).isEqualTo(7);
      assertThat(cluster.summary().watermark()).isEqualTo(7);
    }
    assertThat(retried).hasSize(1);
  }

  private Ringstream connect(URI... nodes) throws IOException {
    authority("ours");
    return Ringstream.at(List.of(nodes))
        .authority(Authority.certificateIn(dir.resolve("ours")))
        .onRetry(retried::add)
        .connect();
  }

  private Authority authority(String name) throws IOException {
    return Authority.in(Files.createDirectories(dir.resolve(name)));
  }

  private URI start(String signer) throws IOException, GeneralSecurityException {
    byte[] reply = "{\"watermark\":7,\"stale\":false}".getBytes(UTF_8);
    var node = HttpsServer.create(new InetSocketAddress(HOST, 0), 0);
    node.setHttpsConfigurator(new HttpsConfigurator(certifiedBy(signer)));
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, reply.length);
            exchange.getResponseBody().write(reply);
          }
        });
    node.start();
    started.add(node);
    return URI.create("https://" + HOST + ":" + node.getAddress().getPort());
  }

  private SSLContext certifiedBy(String signer) throws IOException, GeneralSecurityException {
    Path folder = Files.createTempDirectory(dir, "node");
    ConfigFile settings =
        ConfigFile.blank(folder.resolve("node.conf"))
            .with(ConfigKey.CLUSTER, "desk")
            .with(ConfigKey.ID, "0")
            .withMembers(List.of(new NodeAddress(0, HOST, 1, 2)));
    KeyPair keys = Authority.newKeys();
    authority(signer).certify(settings, folder, keys);
    char[] password = {'x'};
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    try (InputStream pem = Files.newInputStream(folder.resolve("node.pem"))) {
      Certificate[] chain = {CertificateFactory.getInstance("X.509").generateCertificate(pem)};
      store.setKeyEntry("node", keys.getPrivate(), password, chain);
    }
    KeyManagerFactory managers = KeyManagerFactory.getInstance("PKIX");
    managers.init(store, password);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(managers.getKeyManagers(), null, null);
    return context;
  }
}
