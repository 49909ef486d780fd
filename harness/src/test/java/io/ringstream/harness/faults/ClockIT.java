package io.ringstream.harness.faults;

import io.ringstream.harness.Clusters;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Io;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Clocks that are wrong by hours, each in its own way, and that jump. */
@Tag("long")
class ClockIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  /** The loader, not the shell, fills in the folder. */
  private static final Path LIBFAKETIME = Path.of("/usr/\\$LIB/faketime/libfaketimeMT.so.1");

  @Test
  void noPromiseRestsOnTheTimeOfDay() {
    ClusterSpec spec = withSettableClocks(Drill.FIVE_NODES);
    try (var drill = Drill.underLoad(clusters, spec)) {
      for (List<Integer> hours :
          List.of(List.of(9, -7, 3, -30, 200), List.of(-9, 7, -200, 30, 0))) {
        drill.nodes.all().forEach(node -> setClock(drill, node, hours.get(node)));
        drill.cut();
        int victim = drill.find(Role.CONTROL_LEADER);
        drill.nodes.kill(victim);
        drill.awaitServiceWithout(victim);
        drill.bringBack(victim);
      }
      drill.finish();
    }
  }

  static ClusterSpec withSettableClocks(ClusterSpec spec) {
    return Saboteur.preloading(
        spec,
        LIBFAKETIME,
        "FAKETIME_TIMESTAMP_FILE=clock",
        "FAKETIME_CACHE_DURATION=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "FAKETIME_FORCE_MONOTONIC_FIX=0",
        "NO_FAKE_STAT=1");
  }

  /** Sets the clock of the node with that folder so many hours ahead. */
  static void setClock(Path folder, int hours) {
    Io.run(
        () ->
            Files.move(
                Files.writeString(folder.resolve("clock.new"), "%+dh\n".formatted(hours)),
                folder.resolve("clock"),
                StandardCopyOption.ATOMIC_MOVE));
  }

  private static void setClock(Drill drill, int node, int hours) {
    setClock(drill.nodes.folder(node), hours);
    Instant wanted = Instant.now().plus(Duration.ofHours(hours));
    drill.await(
        "node " + node + " to be " + hours + " hours off",
        () -> timeOfDay(drill, node),
        time -> Duration.between(time, wanted).abs().toMinutes() < 10);
  }

  /** A node logs, with the time, each stranger that talks nonsense to its port for peers. */
  private static Instant timeOfDay(Drill drill, int node) {
    int port = drill.client().nodes().get(node).url().getPort() + drill.nodes.all().size();
    Io.run(
        () -> {
          try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket
                .getOutputStream()
                .write("What time is it, please?".getBytes(StandardCharsets.US_ASCII));
          }
        });
    String last =
        drill
            .nodes
            .log(node)
            .lines()
            .filter(line -> line.matches("\\d{4}-\\S+Z .*"))
            .toList()
            .getLast();
    return Instant.parse(last.substring(0, last.indexOf(' ')));
  }
}
