package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.Folders;
import io.ringstream.harness.cluster.Io;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** What can be done to the nodes of a drill and to their disks. Each deed goes in its diary. */
final class Nodes {
  private final LocalCluster cluster;
  private final Set<Integer> mayStop = new HashSet<>();

  Nodes(LocalCluster cluster) {
    this.cluster = cluster;
  }

  List<Integer> all() {
    return IntStream.range(0, cluster.spec().nodes()).boxed().toList();
  }

  Path folder(int node) {
    return data(node).getParent();
  }

  Path data(int node) {
    return cluster.data(node);
  }

  long pid(int node) {
    return cluster.pid(node);
  }

  String log(int node) {
    return cluster.log(node);
  }

  /** How many lines of all the nodes' logs have these words. */
  long logged(String words) {
    return all().stream()
        .flatMap(node -> log(node).lines())
        .filter(line -> line.contains(words))
        .count();
  }

  /** Adds a line to {@code diary.log}, beside the nodes' own logs. */
  void note(String event) {
    Path diary = cluster.dir().resolve("diary.log");
    String line = Instant.now() + " " + event + "\n";
    Io.run(
        () -> Files.writeString(diary, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND));
  }

  void kill(int node) {
    requireNoCrash();
    cluster.kill(node);
    note("killed node " + node);
  }

  void killAtOnce(List<Integer> nodes) {
    requireNoCrash();
    cluster.killAtOnce(nodes);
    note("killed nodes " + nodes);
  }

  void terminate(int node, Runnable meanwhile) {
    note("telling node " + node + " to stop");
    cluster.terminate(node, meanwhile);
    note("node " + node + " has stopped");
  }

  void killAll() {
    requireNoCrash();
    cluster.killAll();
    note("killed all nodes");
  }

  void pause(int node) {
    cluster.pause(node);
    note("paused node " + node);
  }

  void resume(int node) {
    cluster.resume(node);
    note("resumed node " + node);
  }

  void restart(int node) {
    requireNoCrash();
    note("restarting node " + node);
    cluster.restart(node);
    mayStop.remove(node);
  }

  void restartAll() {
    all().forEach(this::restart);
  }

  /** For a node that is dead. Returns how many writes were lost. */
  int loseUnsyncedWrites(int node) {
    int lost = PowerLoss.strike(ledger(node), data(node));
    note("node " + node + " lost " + lost + " unsynced writes");
    return lost;
  }

  /** For a node that is dead, and that was started {@link Saboteur#notingNames}. */
  PowerCut.Losses cutPower(int node, RandomGenerator random) {
    PowerCut.Losses losses = Io.get(() -> PowerCut.strike(folder(node), random));
    note("node " + node + " lost " + losses);
    return losses;
  }

  void wipe(int node) {
    kill(node);
    Folders.delete(data(node));
    Io.run(() -> Files.deleteIfExists(ledger(node)));
    note("wiped node " + node);
  }

  /** A copy of a running node's disk as it was at one instant, such as a snapshot of a volume. */
  Path copyDisk(int node) {
    Path copy = Io.get(() -> Files.createTempDirectory(cluster.dir(), "disk-")).resolve("data");
    pause(node);
    Await.until(
        "a copy of the disk", () -> copyAfresh(data(node), copy), run -> run.exitCode() == 0);
    resume(node);
    return copy;
  }

  /** Kills the node, and gives it a copy of that disk in place of its own. */
  void swapDisk(int node, Path disk) {
    wipe(node);
    copyAfresh(disk, data(node)).requireSuccess();
    note("node " + node + " got the disk " + disk);
  }

  /** Starts a node that must refuse to run, and returns its last words. */
  String startInVain(int node) {
    mayStop.add(node);
    String launcher = cluster.spec().launcher().toString();
    Command.run(
        List.of(
            launcher, "local", "restart", "--dir", cluster.dir().toString(), "--node", "" + node));
    awaitStop(node);
    return log(node).lines().toList().getLast();
  }

  /** Makes the node's next sync of a file with {@code name} in its path fail. */
  void failNextSync(int node, String name) {
    mayStop.add(node);
    Io.run(() -> Files.createSymbolicLink(folder(node).resolve("fail-sync"), Path.of(name)));
    note("the next sync of " + name + " fails on node " + node);
  }

  void slowSyncs(int node, boolean slow) {
    Path flag = folder(node).resolve("slow-sync");
    Io.run(slow ? () -> Files.createFile(flag) : () -> Files.delete(flag));
    note("the syncs of node " + node + (slow ? " are slow" : " are quick again"));
  }

  void holdReadsOfLinks(int node, boolean hold) {
    Path flag = folder(node).resolve("hold-reads");
    Io.run(hold ? () -> Files.createFile(flag) : () -> Files.delete(flag));
    note("node " + node + (hold ? " must wait to read links" : " reads links again"));
  }

  void sicken(int node, Sickness sickness) {
    Io.run(() -> Files.createFile(folder(node).resolve(sickness.name())));
    note("node " + node + " has " + sickness);
  }

  void cure(int node, Sickness sickness) {
    Io.run(() -> Files.delete(folder(node).resolve(sickness.name())));
    note("node " + node + " no longer has " + sickness);
  }

  void allowStop(int node, boolean allowed) {
    if (allowed) {
      mayStop.add(node);
    } else {
      mayStop.remove(node);
    }
  }

  boolean hasStopped(int node) {
    return cluster.crashed().contains(node);
  }

  /** Has the first node pause just before a call like "sync *.run", or like "write *.journal". */
  void pauseNextAt(String call) {
    Io.run(() -> Files.createSymbolicLink(cluster.dir().resolve("stop-at"), Path.of(call)));
  }

  /** Returns the node that has reached the call given to {@link #pauseNextAt}. */
  int awaitPaused() {
    int node =
        Await.until(
                "a node to reach the call",
                () -> all().stream().filter(it -> Files.isSymbolicLink(stopMark(it))).findAny(),
                Optional::isPresent)
            .orElseThrow();
    note("node " + node + " paused at " + Io.get(() -> Files.readSymbolicLink(stopMark(node))));
    Io.run(() -> Files.delete(stopMark(node)));
    return node;
  }

  /** Stops the node for 400 ms of every 500, for as long as {@code meanwhile} runs. */
  void stutter(int node, Runnable meanwhile) {
    note("node " + node + " stutters");
    var over = new AtomicBoolean();
    Runnable stops =
        () -> {
          while (!over.get()) {
            cluster.pause(node);
            Await.sleep(Duration.ofMillis(400));
            cluster.resume(node);
            Await.sleep(Duration.ofMillis(100));
          }
        };
    CompletableFuture<Void> stopping =
        CompletableFuture.runAsync(stops, Thread::startVirtualThread);
    try {
      meanwhile.run();
    } finally {
      over.set(true);
      stopping.join();
    }
  }

  boolean hasFailedSync(int node) {
    return !Files.isSymbolicLink(folder(node).resolve("fail-sync"));
  }

  void awaitStop(int node) {
    Await.until("node " + node + " to stop", cluster::crashed, dead -> dead.contains(node));
    note("node " + node + " stopped by itself");
  }

  /** A restart would hide a crash, so this comes before each. */
  void requireNoCrash() {
    assertThat(cluster.crashed()).as("nodes that crashed in %s", cluster.dir()).isSubsetOf(mayStop);
  }

  private Path stopMark(int node) {
    return folder(node).resolve("stopped");
  }

  private Path ledger(int node) {
    return folder(node).resolve("writes");
  }

  /** It fails if a call that was under way when the node was paused renames a file meanwhile. */
  private static Command copyAfresh(Path from, Path to) {
    Folders.delete(to);
    return Command.run(List.of("cp", "-a", from.toString(), to.toString()));
  }
}
