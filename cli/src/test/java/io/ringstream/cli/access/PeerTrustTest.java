package io.ringstream.cli.access;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.config.ConfigFile;
import io.ringstream.config.Member;
import io.ringstream.config.NodeConfig;
import io.ringstream.config.Setting;
import io.ringstream.config.StartFailure;
import io.ringstream.net.Request;
import io.ringstream.net.TcpPeers;
import io.ringstream.net.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
    int id = members.size();
    ConfigFile settings = certify(new Member(id, certifiedHost, 1, 2), signer);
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

  private ConfigFile certify(Member node, String signer) throws IOException {
    Path folder = Files.createDirectory(dir.resolve("node-" + node.id()));
    ConfigFile settings =
        ConfigFile.blank(folder.resolve("node.conf"))
            .with(Setting.CLUSTER, "desk")
            .with(Setting.ID, Integer.toString(node.id()))
            .withMembers(List.of(node));
    Path ours = Files.createDirectories(dir.resolve("ours"));
    Authority.in(ours);
    ConfigFile certified =
        Authority.in(Files.createDirectories(dir.resolve(signer))).certify(settings, folder);
    Files.copy(Authority.certificateIn(ours), Authority.certificateIn(folder), REPLACE_EXISTING);
    return certified;
  }
}
