package io.ringstream.cli.access;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.config.ConfigFile;
import io.ringstream.config.Member;
import io.ringstream.config.NodeConfig;
import io.ringstream.config.Security;
import io.ringstream.config.Setting;
import io.ringstream.config.StartFailure;
import io.ringstream.net.Request;
import io.ringstream.net.TcpPeers;
import io.ringstream.net.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every node here trusts our authority, so a stranger is only ever refused by the other side. */
class PeerTrustTest {
  private static final String HOST = "127.0.0.1";
  private static final String P_521 = "secp521r1";

  private final List<TcpPeers> started = new ArrayList<>();
  private final List<Member> members = new ArrayList<>();
  @TempDir Path dir;

  record Probe(int times) implements Request<Probe> {}

  @AfterEach
  void stop() {
    started.forEach(TcpPeers::close);
  }

  @Test
  void nodesOfOneAuthorityServeEachOther() throws Exception {
    start("ours", HOST);

    assertThat(reachesTheFirst(start("ours", HOST))).isTrue();
  }

  @Test
  void aCallerFromAnotherAuthorityIsNotServed() throws Exception {
    start("ours", HOST);

    assertThat(reachesTheFirst(start("theirs", HOST))).isFalse();
  }

  /** The stranger above shows no certificate, since its signer is not the one that is asked for. */
  @Test
  void aCallerWhoseSignerOnlyBearsOurAuthoritysNameIsNotServed() throws Exception {
    start("ours", HOST);
    Path forger = Files.createDirectory(dir.resolve("forger"));
    Authority.in(forger);
    Files.copy(
        Authority.certificateIn(dir.resolve("ours")),
        Authority.certificateIn(forger),
        REPLACE_EXISTING);

    assertThat(reachesTheFirst(start("forger", HOST))).isFalse();
  }

  @Test
  void aCertificateMayShareItsFileWithItsKey() throws Exception {
    start("ours", HOST);
    ConfigFile settings = certify(HOST, "ours", Authority.newKeys());
    Security.Pem pem = requireNonNull(settings.config().security().tls());
    Files.writeString(
        pem.certificate(), Files.readString(pem.key()) + Files.readString(pem.certificate()));

    assertThat(reachesTheFirst(start(settings))).isTrue();
  }

  @Test
  void nodesWithKeysThatOnlyTheJdkTakesServeEachOther() throws Exception {
    start(certify(HOST, "ours", Authority.newKeys(P_521)));

    assertThat(reachesTheFirst(start(certify(HOST, "ours", Authority.newKeys(P_521))))).isTrue();
  }

  @Test
  void aNodeFromAnotherAuthorityIsAskedNothing() throws Exception {
    start("theirs", HOST);

    assertThat(reachesTheFirst(start("ours", HOST))).isFalse();
  }

  @Test
  void aNodeWithTheCertificateOfAnotherHostIsAskedNothing() throws Exception {
    start("ours", "127.0.0.2");

    assertThat(reachesTheFirst(start("ours", HOST))).isFalse();
  }

  private static boolean reachesTheFirst(TcpPeers caller) throws Exception {
    return caller.call(0, new Probe(1), 600_000).handle((_, why) -> why == null).get(1, MINUTES);
  }

  /** Starts the next node, which knows of all before it. */
  private TcpPeers start(String signer, String certifiedHost) throws IOException {
    return start(certify(certifiedHost, signer, Authority.newKeys()));
  }

  private TcpPeers start(ConfigFile settings) {
    int id = members.size();
    for (int tries = 1; started.size() == id; tries++) {
      members.add(
          new Member(id, HOST, 1 + id, ThreadLocalRandom.current().nextInt(20_000, 32_000)));
      NodeConfig config = settings.withMembers(members).config();
      try {
        started.add(new TcpPeers(config, Tls.of(config)));
      } catch (StartFailure taken) {
        assertThat(tries).as(taken.getMessage()).isLessThan(20);
        members.removeLast();
      }
    }
    started.getLast().serve(Probe.class, CompletableFuture::completedFuture);
    return started.getLast();
  }

  private ConfigFile certify(String host, String signer, KeyPair keys) throws IOException {
    var node = new Member(members.size(), host, 1, 2);
    Path folder = Files.createDirectory(dir.resolve("node-" + node.id()));
    ConfigFile settings =
        ConfigFile.blank(folder.resolve("node.conf"))
            .with(Setting.CLUSTER, "desk")
            .with(Setting.ID, Integer.toString(node.id()))
            .withMembers(List.of(node));
    Path ours = Files.createDirectories(dir.resolve("ours"));
    Authority.in(ours);
    ConfigFile certified =
        Authority.in(Files.createDirectories(dir.resolve(signer))).certify(settings, folder, keys);
    Files.copy(Authority.certificateIn(ours), Authority.certificateIn(folder), REPLACE_EXISTING);
    return certified;
  }
}
