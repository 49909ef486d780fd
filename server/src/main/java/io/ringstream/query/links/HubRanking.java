package io.ringstream.query.links;

import io.ringstream.api.Answer;
import io.ringstream.query.groups.QuerySnapshot;
import io.ringstream.shard.scan.DistinctSketch;
import io.ringstream.shard.scan.ScanMessages.FindHubs;
import io.ringstream.shard.scan.ScanMessages.FoundHubs;
import io.ringstream.shard.scan.ScanMessages.MeasureHubs;
import io.ringstream.shard.scan.ScanMessages.MeasuredHubs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Ranks entities by their distinct neighbours, in two passes over a sample of each shard. The first
 * names candidates. The second sketches each candidate's neighbours, because one neighbour may be
 * on many shards, and so the shards' counts cannot be added.
 */
record HubRanking(LinkQueryContext context, int limit) {
  private static final int CANDIDATES = 256;

  /** All shards' sketches of one candidate together have at most this many values. */
  private static final int SKETCH_VALUES = 4096;

  CompletableFuture<Answer.Hubs> find() {
    return context
        .forEachShard(
            shard -> context.ask(shard, (scope, budget) -> new FindHubs(scope, budget, CANDIDATES)))
        .thenCompose(this::measure);
  }

  private CompletableFuture<Answer.Hubs> measure(List<FoundHubs> shards) {
    var scores = new HashMap<String, Long>();
    shards.forEach(
        shard -> shard.neighbors().forEach((name, n) -> scores.merge(name, n, Long::sum)));
    List<String> names =
        scores.entrySet().stream()
            .sorted(
                Map.Entry.<String, Long>comparingByValue()
                    .reversed()
                    .thenComparing(Map.Entry.comparingByKey()))
            .limit(CANDIDATES)
            .map(Map.Entry::getKey)
            .toList();
    boolean allNames = scores.size() <= CANDIDATES && shards.stream().allMatch(FoundHubs::complete);
    return context
        .forEachShard(
            shard ->
                context.ask(
                    shard, (scope, budget) -> new MeasureHubs(scope, budget, names, sketchSize())))
        .thenApply(measured -> rank(names, allNames, measured));
  }

  private Answer.Hubs rank(List<String> names, boolean allNames, List<MeasuredHubs> shards) {
    boolean exact = allNames && shards.stream().allMatch(MeasuredHubs::complete);
    var hubs = new ArrayList<Answer.Hub>();
    for (int name = 0; name < names.size(); name++) {
      var neighbors = new DistinctSketch(sketchSize());
      long links = 0;
      for (MeasuredHubs shard : shards) {
        Arrays.stream(shard.sketches().get(name)).forEach(neighbors::add);
        links += shard.links()[name];
      }
      exact &= neighbors.isExact();
      if (links > 0) {
        hubs.add(new Answer.Hub(names.get(name), Math.min(links, neighbors.count()), links));
      }
    }
    hubs.sort(
        Comparator.comparingLong(Answer.Hub::neighbors)
            .thenComparingLong(Answer.Hub::links)
            .reversed()
            .thenComparing(Answer.Hub::entity));
    QuerySnapshot at = context.snapshot();
    return new Answer.Hubs(
        at.watermark(),
        at.stale(),
        at.mutes(),
        !exact,
        shards.stream().mapToLong(MeasuredHubs::sampledLinks).sum(),
        hubs.stream().limit(limit).toList());
  }

  private int sketchSize() {
    return Math.clamp(SKETCH_VALUES / context.shards(), 128, 1024);
  }
}
