package io.ringstream.platform.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Configurations for tests that run parts of a node without a file. */
public final class Configs {
  private Configs() {}

  public static NodeConfig of(
      String cluster,
      int id,
      List<NodeAddress> members,
      Path data,
      Duration replaceAfter,
      Duration scrubEvery) {
    return of(cluster, id, members, data, replaceAfter, scrubEvery, "");
  }

  public static NodeConfig of(
      String cluster,
      int id,
      List<NodeAddress> members,
      Path data,
      Duration replaceAfter,
      Duration scrubEvery,
      String zone) {
    return new NodeConfig(
        Path.of("node.conf"),
        cluster,
        id,
        members,
        zone,
        "127.0.0.1",
        data,
        new MemoryBudget(MemoryBudget.MIN_TOTAL_BYTES, 421 * MemoryBudget.MIB, 64 * 1024),
        new CoreBudget(1),
        replaceAfter,
        scrubEvery,
        null,
        Long.MAX_VALUE,
        DiskTrust.Stated.NOTHING,
        new SecurityConfig(null, null, false, null));
  }

  public static NodeConfig withBudget(NodeConfig config, MemoryBudget budget) {
    return copy(config, budget, config.foldEvery());
  }

  public static NodeConfig withFoldEvery(NodeConfig config, Duration foldEvery) {
    return copy(config, config.budget(), foldEvery);
  }

  private static NodeConfig copy(
      NodeConfig config, MemoryBudget budget, @Nullable Duration foldEvery) {

    return new NodeConfig(
        config.file(),
        config.cluster(),
        config.id(),
        config.members(),
        config.zone(),
        config.listen(),
        config.data(),
        budget,
        config.cores(),
        config.replaceAfter(),
        config.scrubEvery(),
        foldEvery,
        config.diskLimitBytes(),
        config.diskTrust(),
        config.security());
  }

  public static NodeConfig withTrust(NodeConfig config, DiskTrust trust) {
    return config.with(new DiskTrust.Stated(trust, ""));
  }
}
