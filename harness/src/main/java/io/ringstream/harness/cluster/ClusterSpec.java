package io.ringstream.harness.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The cluster to start.
 *
 * @param options further arguments of {@code local start}
 */
public record ClusterSpec(Path launcher, int nodes, String memory, List<String> options) {

  /**
   * Nodes of 1 GB, from the checkout that the property {@code ringstream.home} names. They use TLS
   * if the property {@code ringstream.tls} is true.
   */
  public static ClusterSpec ofNodes(int nodes) {
    Path home = Path.of(System.getProperty("ringstream.home", "."));
    var spec = new ClusterSpec(home.resolve("bin/ringstream"), nodes, "1g", List.of());
    return Boolean.getBoolean("ringstream.tls") ? spec.withTls() : spec;
  }

  public ClusterSpec launchedBy(Path script) {
    return new ClusterSpec(script, nodes, memory, options);
  }

  public ClusterSpec withMemory(String size) {
    return new ClusterSpec(launcher, nodes, size, options);
  }

  public ClusterSpec withForestMemory(String size) {
    return withOption("--forest-memory", size);
  }

  public ClusterSpec withZones(int zones) {
    return withOption("--zones", Integer.toString(zones));
  }

  public ClusterSpec withTls() {
    return options.contains("--tls") ? this : withOption("--tls");
  }

  public ClusterSpec pinnedFrom(int core) {
    return withOption("--pin", Integer.toString(core));
  }

  /** A setting of every node, as {@code key=value}. */
  public ClusterSpec withSetting(String setting) {
    return withOption("--set", setting);
  }

  public long memoryBytes() {
    String size = memory.toLowerCase(Locale.ROOT);
    int shift = size.endsWith("g") ? 30 : 20;
    return Long.parseLong(size.substring(0, size.length() - 1)) << shift;
  }

  private ClusterSpec withOption(String... words) {
    List<String> more = Stream.concat(options.stream(), Stream.of(words)).toList();
    return new ClusterSpec(launcher, nodes, memory, more);
  }
}
