package io.ringstream.harness.faults;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.stream.Collectors.joining;

import io.ringstream.harness.cluster.Io;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** What each node has held over time. Each sample goes to a CSV file at once. */
final class Holdings {
  private final Nodes nodes;
  private final Path csv;
  private final List<List<Map<Holding, Long>>> samples = new ArrayList<>();

  Holdings(Nodes nodes, Path csv) {
    this.nodes = nodes;
    this.csv = csv;
    String header = "second,node,pid," + cells(Stream.of(Holding.values()));
    Io.run(() -> Files.writeString(csv, header.toLowerCase(Locale.ROOT)));
  }

  int samples() {
    return samples.size();
  }

  void sample(long second) {
    samples.add(nodes.all().stream().map(node -> sample(second, node)).toList());
  }

  /**
   * A restart forgives a process its leaks, so only those that have never had one are judged. The
   * disks are judged together, since copies move between them.
   */
  Map<String, Creep> creeps(List<Integer> neverRestarted) {
    var creeps = new LinkedHashMap<String, Creep>();
    for (Holding holding : Holding.values()) {
      if (holding == Holding.DISK_KIB) {
        creeps.put(holding + " of all nodes", creep(holding, nodes.all()));
      } else {
        neverRestarted.forEach(
            node -> creeps.put(holding + " of node " + node, creep(holding, List.of(node))));
      }
    }
    return creeps;
  }

  private Creep creep(Holding holding, List<Integer> summed) {
    List<Long> series =
        samples.stream()
            .map(all -> summed.stream().mapToLong(node -> all.get(node).get(holding)).sum())
            .toList();
    return Creep.of(series, holding.slack);
  }

  private Map<Holding, Long> sample(long second, int node) {
    long pid = nodes.pid(node);
    var held = new EnumMap<Holding, Long>(Holding.class);
    for (Holding holding : Holding.values()) {
      held.put(holding, holding.of(pid, nodes.data(node)));
    }
    String row = second + "," + node + "," + pid + "," + cells(held.values().stream());
    Io.run(() -> Files.writeString(csv, row, APPEND));
    return held;
  }

  private static String cells(Stream<?> values) {
    return values.map(Object::toString).collect(joining(",", "", "\n"));
  }
}
