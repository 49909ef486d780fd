package io.ringstream.gateway;

import io.ringstream.api.Alert;
import io.ringstream.api.Watch;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.ReplyMemory;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The watches of a {@link FakeCluster}. */
record FakeWatches(FakeCluster cluster) implements ClusterApi.Watches {
  static final String SECRET = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw";

  private static Watch watch(int names) {
    return new Watch(
        "feed",
        names,
        null,
        1,
        7,
        new Watch.Delivery("https://h", true, null),
        "ann",
        Instant.EPOCH,
        null,
        false,
        false,
        null,
        false,
        "ann",
        null,
        null,
        null);
  }

  @Override
  public CompletableFuture<Watch.Saved> put(String id, Watch.Definition watch, Author author) {
    return cluster.answer(new Watch.Saved(watch(1), SECRET), "put", id, watch, author.name());
  }

  @Override
  public CompletableFuture<Watch.Definition> definition(String id, ReplyMemory memory) {
    memory.add(cluster.watchBytes);
    CompletableFuture<Void> gate = cluster.definitionGate;
    return cluster
        .answer(
            new Watch.Definition(List.of("a"), null, "https://h/private", "Splunk private", SECRET),
            "definition",
            id)
        .thenCombine(gate, (watch, _) -> watch);
  }

  @Override
  public CompletableFuture<List<Watch>> list() {
    return cluster.answer(List.of(watch(1)), "watches");
  }

  @Override
  public CompletableFuture<List<Watch>> delete(String id, boolean abandonsAlerts, Author author) {
    cluster.lastAuthor = author;
    return cluster.answer(List.of(), "delete", id, author.name());
  }

  @Override
  public CompletableFuture<Alert.Page> alerts(long after, int limit, boolean withPaths) {
    var alert = new Alert(7, "feed", "a", null, 42, Instant.EPOCH);
    return cluster.answer(new Alert.Page(List.of(alert), 1, 7), "alerts", after, limit);
  }

  @Override
  public CompletableFuture<List<String>> prefixes() {
    return cluster.answer(List.of("https://h/"), "prefixes");
  }

  @Override
  public CompletableFuture<List<String>> setPrefixes(List<String> prefixes, Author author) {
    return cluster.answer(prefixes, "setPrefixes", prefixes, author.name());
  }
}
