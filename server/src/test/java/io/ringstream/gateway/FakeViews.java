package io.ringstream.gateway;

import io.ringstream.api.Answer;
import io.ringstream.api.View;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.GraphQueries;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Finds one made-up view under any id, and answers for it with the whole graph. */
record FakeViews(GraphQueries graph, Function<View, CompletableFuture<View>> answer)
    implements ClusterApi.Views {
  private static final Instant NOW = Instant.parse("2027-01-08T06:00:00Z");

  @Override
  public CompletableFuture<View> create(String id, View.Definition definition, Author author) {
    return find(id);
  }

  @Override
  public CompletableFuture<View> find(String id) {
    return answer.apply(
        new View(
            id,
            View.State.READY,
            "kind == 'logon'",
            3600L,
            NOW,
            "ann",
            NOW,
            9,
            4,
            0,
            0,
            1,
            null,
            null,
            "ann"));
  }

  @Override
  public CompletableFuture<View.Listing> list() {
    return find("lateral").thenApply(view -> new View.Listing(List.of(view)));
  }

  @Override
  public CompletableFuture<View.Listing> delete(String id, Author author) {
    return list();
  }

  @Override
  public <A extends Answer> CompletableFuture<Answer.InView<A>> ask(
      String id, Function<GraphQueries, CompletableFuture<A>> question) {
    return question.apply(graph).thenApply(found -> new Answer.InView<>(found, id, NOW));
  }
}
