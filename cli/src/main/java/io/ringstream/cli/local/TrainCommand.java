package io.ringstream.cli.local;

import static com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE;

import com.google.common.io.MoreFiles;
import io.ringstream.api.Secrets;
import io.ringstream.client.Ringstream;
import io.ringstream.platform.config.ConfigFile;
import io.ringstream.platform.config.ConfigKey;
import io.ringstream.platform.config.FoundingPermit;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.config.StartupException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

/** {@code ringstream train}, which writes the {@link AotCache}. */
@Command(
    name = "train",
    description = {
      "Write the cache of classes and profiles that lets nodes start warm.",
      "The build does this, so run it only after installing another Java than the build's."
          + " It runs a cluster of its own for up to a minute, in 2 GB of memory."
    })
public final class TrainCommand implements Callable<Integer> {
  private static final int NODES = 3;
  private static final String LOOPBACK = "127.0.0.1";
  private static final Duration WRITE_LIMIT = Duration.ofMinutes(3);

  @Override
  public Integer call() throws IOException, InterruptedException {
    AotCache cache = AotCache.of(NodeJvm.serverJar());
    if (cache.exists()) {
      return 0;
    }
    Path written = cache.file().resolveSibling("node.aot.new");
    if (!Files.isWritable(written.resolveSibling("."))) {
      throw new StartupException("Cannot write " + written + ": run this as that folder's owner.");
    }
    Path dir = Files.createTempDirectory("ringstream-train");
    try {
      train(dir, written);
    } finally {
      MoreFiles.deleteRecursively(dir, ALLOW_INSECURE);
    }
    cache.install(written);
    return 0;
  }

  private static void train(Path dir, Path cache) throws IOException, InterruptedException {
    String token = Secrets.generate();
    List<NodeAddress> members = onFreePorts();
    Path log = dir.resolve("nodes.log");
    Process nodes =
        new ProcessBuilder(
                NodeJvm.command(
                    configure(dir, members, token),
                    false,
                    List.of(
                        "-Xmx1g", "-XX:MaxDirectMemorySize=192m", "-XX:AOTCacheOutput=" + cache)))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(nodes::destroyForcibly));
    List<URI> urls =
        members.stream()
            .map(node -> URI.create("http://" + LOOPBACK + ":" + node.httpPort()))
            .toList();
    try (Ringstream client = Ringstream.at(urls).token(token).connect()) {
      new TrainingLoad(client).run();
      nodes.destroy(); // The JVM writes the cache as it exits.
      if (!nodes.waitFor(WRITE_LIMIT) || !Files.exists(cache)) {
        throw new StartupException("Java wrote no cache: " + Files.readAllLines(log).getLast());
      }
    } finally {
      nodes.destroyForcibly().waitFor();
    }
  }

  private static List<Path> configure(Path dir, List<NodeAddress> members, String token)
      throws IOException {
    String cluster = "train-" + UUID.randomUUID();
    var files = new ArrayList<Path>();
    for (NodeAddress member : members) {
      var node = new LocalNode(dir, member.id());
      node.makeFolder();
      ConfigFile.blank(node.configFile())
          .with(ConfigKey.CLUSTER, cluster)
          .with(ConfigKey.ID, Integer.toString(member.id()))
          .with(ConfigKey.MEMORY, "1g")
          .with(ConfigKey.CORES, "1")
          // Stages then fill, retire and merge within seconds.
          .with(ConfigKey.FOREST_MEMORY, "32m")
          .with(ConfigKey.DISK_LIMIT, "4g")
          .with(ConfigKey.ADMIN_TOKEN_SHA256, Secrets.sha256(token))
          .withMembers(members)
          .write();
      FoundingPermit.inData(ConfigFile.read(node.configFile())).grant(Instant.now());
      files.add(node.configFile());
    }
    return files;
  }

  private static List<NodeAddress> onFreePorts() throws IOException {
    var ports = new LinkedHashSet<Integer>();
    while (ports.size() < 2 * NODES) {
      try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral(LOOPBACK))) {
        ports.add(socket.getLocalPort());
      }
    }
    return IntStream.range(0, NODES)
        .mapToObj(id -> new NodeAddress(id, LOOPBACK, ports.removeFirst(), ports.removeFirst()))
        .toList();
  }
}
