package io.ringstream.metadata;

import io.ringstream.api.Job;
import io.ringstream.model.Label;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.predicate.Formula;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Metadata versions for tests that run parts of a node without the controller. */
public final class TestMetadata {
  private TestMetadata() {}

  public static List<NodeAddress> members(int nodes) {
    return IntStream.range(0, nodes)
        .mapToObj(id -> new NodeAddress(id, "host-" + id, 7400, 7500))
        .toList();
  }

  public static ClusterMetadata founding(int nodes) {
    return ClusterMetadata.founding(members(nodes), new Label(1, 2));
  }

  /** A cut that drops nothing, in some 100 KB. */
  public static JobSpec largeCut(int number) {
    String predicate = "false // " + "x".repeat(100_000);
    return new JobSpec(
        Job.Kind.CUT, "cut-" + number, predicate, new Formula.Constant(false), null, "desk", 0);
  }

  /** The policy "aging" ordered it then, when the one shard had 100 links. */
  public static JobRecord failedAging(int number, long atMillis) {
    var all = new Formula.Constant(true);
    var spec =
        new JobSpec(Job.Kind.CUT, "aging." + number, "true", all, null, "policy aging", atMillis);
    return new JobRecord(number, spec, number, new long[] {100}, new JobRecord.Failed("too much"));
  }

  public static ClusterMetadata wholeIn(MetadataNews news) {
    return news.update().metadata();
  }

  /** That of a node which has heard of this metadata and no other. */
  public static MetadataCache metadataCache(Path folder, ClusterMetadata metadata) {
    var metadataCache = new MetadataCache(folder.resolve("plan"));
    metadataCache.adopt(MetadataUpdate.of(metadata, 0));
    return metadataCache;
  }

  /** Its ring has its head and its only stage on that node, and its directory is there too. */
  public static ClusterMetadata laidOut(int nodes, int host) {
    ClusterMetadata metadata = founding(nodes);
    var assignment = new StageAssignment(host, 1);
    return metadata.with(
        metadata
            .forests()
            .serving()
            .with(new RingAssignment(assignment, 0, List.of(assignment)))
            .with(new DirectoryAssignment(List.of(List.of(host)), 0, 0)));
  }

  /** The same, with that host as the only home. */
  public static ClusterMetadata laidOutWithHome(int nodes, int host) {
    ClusterMetadata metadata = laidOut(nodes, host);
    ForestGeneration serving = metadata.forests().serving();
    var homes = new HomeAssignment(List.of(new HomeAssignment.Host(host, 1)), List.of(), 4, 2);
    return metadata.with(
        serving.with(serving.ring().with(homes)).with(serving.directory().withEras()));
  }
}
