package io.ringstream.gateway.endpoints;

import static io.ringstream.service.ClusterApi.Questions.MAX_GROUPS;
import static io.ringstream.service.ClusterApi.Questions.MAX_LOOKUP;
import static io.ringstream.service.ClusterApi.Questions.MAX_PAGE;
import static io.ringstream.service.ClusterApi.Questions.MAX_TREE_PAGE;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.QueryParameters;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.GraphQueries;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves the HTTP endpoints for questions about groups. */
public final class GroupQueryEndpoints {
  private static final int DEFAULT_PAGE = 1000;
  private static final int DEFAULT_GROUPS = 100;

  private final GraphQueries graph;

  GroupQueryEndpoints(GraphQueries graph) {
    this.graph = graph;
  }

  public CompletableFuture<Answer.Connected> connected(AdmittedRequest call) {
    QueryParameters query = call.query();
    return questions(call).connected(query.entity("a"), query.entity("b"), query.freshness());
  }

  public CompletableFuture<Answer.Group> group(AdmittedRequest call) {
    return questions(call).group(call.query().entity("entity"), call.query().freshness());
  }

  public CompletableFuture<Answer.Summary> summary(AdmittedRequest call) {
    return questions(call).summary(call.query().freshness());
  }

  public CompletableFuture<Answer.Members> members(AdmittedRequest call) {
    QueryParameters query = call.query();
    String entity = query.entity("entity");
    int limit = query.limit(DEFAULT_PAGE, MAX_PAGE);
    return questions(call).members(entity, limit, query.cursor(), query.freshness());
  }

  public CompletableFuture<Answer.Tree> tree(AdmittedRequest call) {
    QueryParameters query = call.query();
    String entity = query.entity("entity");
    int limit = query.limit(DEFAULT_PAGE, MAX_TREE_PAGE);
    return questions(call).tree(entity, limit, query.cursor(), query.freshness());
  }

  public CompletableFuture<Answer.Groups> groups(AdmittedRequest call) {
    QueryParameters query = call.query();
    int limit = query.limit(DEFAULT_GROUPS, MAX_GROUPS);
    String given = query.optional("max_size");
    if (given != null) {
      long maxSize = StrictDecoding.whole("max_size", given, 1, StrictDecoding.MAX_WHOLE);
      return questions(call).smallGroups(maxSize, limit, query.cursor(), query.freshness());
    }
    if (query.cursor() != null) {
      throw StrictDecoding.invalid("cursor", "needs the max_size of the page before");
    }
    return questions(call).largestGroups(limit, query.freshness());
  }

  public CompletableFuture<Answer.Histogram> histogram(AdmittedRequest call) {
    return questions(call).histogram(call.query().freshness());
  }

  static List<String> entitiesIn(AdmittedRequest call) {
    List<String> entities = call.json().only("entities").texts("entities", MAX_LOOKUP);
    for (int i = 0; i < entities.size(); i++) {
      StrictDecoding.name("entities[" + i + "]", entities.get(i), 1, Link.MAX_NAME_BYTES);
    }
    return entities;
  }

  CompletableFuture<Answer.Lookup> lookup(AdmittedRequest call, List<String> entities) {
    return questions(call).lookup(entities, call.query().freshness());
  }

  private ClusterApi.Questions questions(AdmittedRequest call) {
    return graph.questions().askedBy(call.sender(), call.replyMemory()).timedBy(call::timed);
  }
}
