package io.ringstream.harness.cluster;

import static java.util.Objects.requireNonNull;

import io.ringstream.api.Json;
import io.ringstream.api.Trust;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Endpoint;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of real processes in a folder of its own. Each fault returns only once the kernel
 * confirms that it has struck. The nodes end when this is closed, or else when this JVM does.
 */
public final class LocalCluster implements AutoCloseable {
  private final ClusterSpec spec;
  private final Path dir;
  private final PortBlock ports;
  private final Thread reaper = new Thread(this::killAll);
  private volatile Client client;
  private final Map<Node, Usage> usageByProcess = new ConcurrentHashMap<>();

  /**
   * By node, the last process that was ended on purpose. Older ids may have been given out again.
   */
  private final Map<Integer, Node> lastEnded = new ConcurrentHashMap<>();

  /** What {@code cluster.json} holds. */
  private record Listing(@Nullable String token, @Nullable String ca, List<Node> nodes) {}

  private record Node(int id, String url, long pid, String data) {}

  /** Over all the processes that the cluster has had: their sum of CPU, and the highest peak. */
  public record Usage(long cpuNanos, long peakResidentBytes) {
    private Usage orLater(Usage later) {
      return new Usage(
          Math.max(cpuNanos, later.cpuNanos), Math.max(peakResidentBytes, later.peakResidentBytes));
    }

    private Usage plus(Usage other) {
      return new Usage(
          cpuNanos + other.cpuNanos, Math.max(peakResidentBytes, other.peakResidentBytes));
    }
  }

  private LocalCluster(ClusterSpec spec, Path dir, PortBlock ports, Set<Integer> absent) {
    this.spec = spec;
    this.dir = dir;
    this.ports = ports;
    Runtime.getRuntime().addShutdownHook(reaper);
    try {
      if (absent.isEmpty()) {
        launchAll();
      } else {
        listing().nodes().stream()
            .filter(node -> !absent.contains(node.id()))
            .forEach(node -> launch("restart", List.of("--node", Integer.toString(node.id()))));
      }
      this.client = new Client(listing().nodes().stream().map(this::reach).toList());
      if (absent.isEmpty()) {
        client.awaitHealthy();
      }
    } catch (RuntimeException e) {
      close();
      throw new IllegalStateException("The cluster in " + dir + " did not start", e);
    }
  }

  /** Starts a cluster in a new folder under {@code parent}, and returns once it is whole. */
  public static LocalCluster start(ClusterSpec spec, Path parent) {
    return start(spec, parent, PortBlock.claim());
  }

  /** The same on these ports, which it gives up when it is closed. */
  public static LocalCluster start(ClusterSpec spec, Path parent, PortBlock ports) {
    Path dir = Io.get(() -> Files.createTempDirectory(Files.createDirectories(parent), "cluster-"));
    return new LocalCluster(spec, dir.toAbsolutePath(), ports, Set.of());
  }

  /** Starts the cluster whose settings and data are in {@code dir} already. */
  public static LocalCluster reopen(
      ClusterSpec spec, Path dir, PortBlock ports, Set<Integer> absent) {
    return new LocalCluster(spec, dir.toAbsolutePath(), ports, absent);
  }

  public ClusterSpec spec() {
    return spec;
  }

  public Path dir() {
    return dir;
  }

  /** The secret of the admin token. */
  public String token() {
    return requireNonNull(listing().token());
  }

  /** The file that clients must trust, if the nodes use TLS. */
  public Optional<String> authority() {
    return Optional.ofNullable(listing().ca());
  }

  public Client client() {
    return client;
  }

  public Endpoint endpoint(int node) {
    return client.nodes().get(node);
  }

  public Path data(int node) {
    return Path.of(listing().nodes().get(node).data());
  }

  /** All that a node has logged so far, over all its runs. */
  public String log(int node) {
    return Io.get(() -> Files.readString(data(node).resolveSibling("node.log")));
  }

  public long pid(int node) {
    return listing().nodes().get(node).pid();
  }

  public void kill(int node) {
    kill(List.of(listing().nodes().get(node)));
  }

  public void killAtOnce(List<Integer> nodes) {
    kill(nodes.stream().map(listing().nodes()::get).toList());
  }

  /** Sends SIGTERM, runs {@code meanwhile}, and waits for the process to end. */
  public void terminate(int id, Runnable meanwhile) {
    Node node = listing().nodes().get(id);
    lastEnded.put(id, node);
    Kernel.signal(node.pid(), "TERM");
    meanwhile.run();
    Await.until("node " + id + " to stop", node::pid, pid -> !Kernel.isAlive(pid));
  }

  /** Kills every node at the same moment. */
  public void killAll() {
    kill(listing().nodes());
  }

  public void pause(int node) {
    long pid = pid(node);
    Kernel.signal(pid, "STOP");
    Await.until("node " + node + " to pause", () -> pid, Kernel::isPaused);
  }

  public void resume(int node) {
    Kernel.signal(pid(node), "CONT");
  }

  /** Kills a node and deletes its data. */
  public void wipe(int node) {
    kill(node);
    Folders.delete(data(node));
  }

  /** Starts a node again, after killing it if it runs. Returns before it has caught up. */
  public void restart(int node) {
    kill(node);
    launch("restart", List.of("--node", Integer.toString(node)));
    endpoint(node).hangUp();
  }

  /** Starts and adds one more node, which {@link #client} knows from now on. Returns its id. */
  public int add() {
    launch("add", List.of());
    var nodes = new ArrayList<>(client.nodes());
    nodes.add(reach(listing().nodes().getLast()));
    client = new Client(nodes);
    return nodes.size() - 1;
  }

  /** Stops every node in good order. */
  public void stopAll() {
    usage();
    listing().nodes().forEach(node -> lastEnded.put(node.id(), node));
    launch("stop", List.of());
  }

  /** Starts every node again on its old data, and returns once the cluster answers. */
  public void startAll() {
    client.nodes().forEach(Endpoint::hangUp);
    launchAll();
  }

  /** The nodes that have died although nobody killed or stopped them. */
  public List<Integer> crashed() {
    return listing().nodes().stream()
        .filter(node -> !Kernel.isAlive(node.pid()) && !wasEnded(node))
        .map(Node::id)
        .toList();
  }

  public Usage usage() {
    for (Node node : listing().nodes()) {
      if (!wasEnded(node)) {
        long pid = node.pid();
        var now = new Usage(Kernel.cpuNanos(pid), Kernel.peakResidentBytes(pid));
        usageByProcess.merge(node, now, Usage::orLater);
      }
    }
    return usageByProcess.values().stream().reduce(new Usage(0, 0), Usage::plus);
  }

  /** Every file in every node's data folder whose name ends in {@code suffix}. */
  public Map<Path, BasicFileAttributes> files(String suffix) {
    var files = new TreeMap<Path, BasicFileAttributes>();
    listing().nodes().forEach(node -> files.putAll(Folders.files(Path.of(node.data()))));
    files.keySet().removeIf(file -> !file.toString().endsWith(suffix));
    return files;
  }

  public long diskBytes(String suffix) {
    return files(suffix).values().stream().mapToLong(BasicFileAttributes::size).sum();
  }

  /** Ends the nodes. The folder stays, for whoever wants to read the logs. */
  @Override
  public void close() {
    killAll();
    ports.close();
    Runtime.getRuntime().removeShutdownHook(reaper);
  }

  private void kill(List<Node> nodes) {
    usage();
    List<Node> victims =
        nodes.stream().filter(node -> !wasEnded(node) && Kernel.isAlive(node.pid())).toList();
    for (Node victim : victims) {
      lastEnded.put(victim.id(), victim);
      ProcessHandle.of(victim.pid()).ifPresent(ProcessHandle::destroyForcibly);
    }
    Await.until(
        "the kill", () -> victims, all -> all.stream().map(Node::pid).noneMatch(Kernel::isAlive));
  }

  private boolean wasEnded(Node node) {
    return node.equals(lastEnded.get(node.id()));
  }

  private void launchAll() {
    var options = new ArrayList<>(spec.options());
    options.addAll(List.of("--nodes", Integer.toString(spec.nodes()), "--memory", spec.memory()));
    options.addAll(List.of("--base-port", Integer.toString(ports.first())));
    launch("start", options);
  }

  private void launch(String verb, List<String> options) {
    var words = new ArrayList<>(List.of(spec.launcher().toString(), "local", verb));
    words.addAll(List.of("--dir", dir.toString()));
    words.addAll(options);
    Command.run(words).requireSuccess();
  }

  private Endpoint reach(Node node) {
    SSLContext trust = authority().map(file -> Io.get(() -> Trust.in(Path.of(file)))).orElse(null);
    return new Endpoint(URI.create(node.url()), listing().token(), trust);
  }

  private Listing listing() {
    Path file = dir.resolve("cluster.json");
    return Files.exists(file)
        ? Io.get(() -> Json.MAPPER.readValue(file.toFile(), Listing.class))
        : new Listing(null, null, List.of());
  }
}
