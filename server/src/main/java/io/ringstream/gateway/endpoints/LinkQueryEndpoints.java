package io.ringstream.gateway.endpoints;

import static io.ringstream.service.ClusterApi.LinkQueries.ANY_DEGREE;
import static io.ringstream.service.ClusterApi.LinkQueries.MAX_HOPS;
import static io.ringstream.service.ClusterApi.LinkQueries.MAX_ROWS;
import static io.ringstream.service.ClusterApi.Questions.MAX_CHAIN;
import static io.ringstream.service.ClusterApi.Questions.MAX_HUBS;

import io.ringstream.api.Answer;
import io.ringstream.api.LinkOrder;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.QueryParameters;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.model.search.NamePattern;
import io.ringstream.service.ClusterApi.LinkQueries.Options;
import io.ringstream.service.GraphQueries;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves the HTTP endpoints for questions about the stored links. */
public record LinkQueryEndpoints(GraphQueries graph) {
  private static final int DEFAULT_ROWS = 1000;
  private static final int DEFAULT_NAMES = 100;
  private static final int DEFAULT_CHAIN = 100;
  private static final int DEFAULT_HUBS = 20;
  private static final int DEFAULT_HOPS = 2;

  public CompletableFuture<Answer.Neighbors> neighbors(AdmittedRequest call) {
    QueryParameters query = call.query();
    return graph
        .linkQueries()
        .neighbors(
            query.entity("entity"),
            query.isOn("approximate", "true", "false"),
            query.cursor(),
            options(call, DEFAULT_ROWS, MAX_ROWS));
  }

  public CompletableFuture<Answer.Links> links(AdmittedRequest call) {
    QueryParameters query = call.query();
    String entity = optionalEntity(query, "entity");
    String other = optionalEntity(query, "other");
    if (entity == null && other != null) {
      throw StrictDecoding.invalid("other", "needs an entity");
    }
    return graph
        .linkQueries()
        .links(entity, other, order(query), query.cursor(), options(call, DEFAULT_ROWS, MAX_ROWS));
  }

  public CompletableFuture<Answer.Reach> reach(AdmittedRequest call) {
    QueryParameters query = call.query();
    return graph
        .linkQueries()
        .reach(
            query.entity("entity"),
            number(query, "hops", DEFAULT_HOPS, MAX_HOPS),
            number(query, "max_degree", ANY_DEGREE, ANY_DEGREE),
            query.chainRule(),
            query.isOn("links", "true", "false"),
            options(call, DEFAULT_ROWS, MAX_ROWS));
  }

  public CompletableFuture<Answer.Search> search(AdmittedRequest call) {
    String pattern = call.query().entity("q");
    return graph
        .linkQueries()
        .search(pattern, options(call, DEFAULT_NAMES, MAX_ROWS))
        .thenApply(found -> unlessMiswritten(pattern, found));
  }

  /** Any text may begin a name. But "no names" must not pass for the answer about a network. */
  private static Answer.Search unlessMiswritten(String pattern, Answer.Search found) {
    if (found.entities().isEmpty()
        && found.complete()
        && !pattern.startsWith("host:")
        && NamePattern.isImpossibleNetwork(pattern)) {
      throw StrictDecoding.invalid(
          "q",
          "matches no name, and is no network: write a whole address without leading zeros, and no more bits than it has, as in 10.1.2.0/24");
    }
    return found;
  }

  public CompletableFuture<Answer.Path> path(AdmittedRequest call) {
    QueryParameters query = call.query();
    return graph
        .linkQueries()
        .path(
            query.entity("a"),
            query.entity("b"),
            query.chainRule(),
            options(call, DEFAULT_CHAIN, MAX_CHAIN));
  }

  public CompletableFuture<Answer.When> when(AdmittedRequest call) {
    QueryParameters query = call.query();
    return graph.linkQueries().when(query.entity("a"), query.entity("b"), options(call, 1));
  }

  public CompletableFuture<Answer.History> history(AdmittedRequest call) {
    String given = call.query().optional("max_size");
    int maxSize =
        given == null ? DEFAULT_ROWS : (int) StrictDecoding.whole("max_size", given, 1, MAX_ROWS);
    return graph.linkQueries().history(call.query().entity("entity"), options(call, maxSize));
  }

  public CompletableFuture<Answer.Hubs> hubs(AdmittedRequest call) {
    return graph.linkQueries().hubs(options(call, DEFAULT_HUBS, MAX_HUBS));
  }

  private static Options options(AdmittedRequest call, int defaultLimit, int maxLimit) {
    return options(call, call.query().limit(defaultLimit, maxLimit));
  }

  private static Options options(AdmittedRequest call, int limit) {
    QueryParameters query = call.query();
    return new Options(query.filter(), limit, query.freshness(), call.sender(), call.replyMemory());
  }

  private static LinkOrder order(QueryParameters query) {
    String given = query.optional("order");
    return given == null
        ? LinkOrder.ARRIVAL
        : Stream.of(LinkOrder.values())
            .filter(order -> order.toString().equals(given))
            .findAny()
            .orElseThrow(
                () -> StrictDecoding.invalid("order", "must be arrival, oldest or newest"));
  }

  private static @Nullable String optionalEntity(QueryParameters query, String name) {
    return query.optional(name) == null ? null : query.entity(name);
  }

  private static int number(QueryParameters query, String name, int byDefault, int max) {
    String given = query.optional(name);
    return given == null ? byDefault : (int) StrictDecoding.whole(name, given, 0, max);
  }
}
