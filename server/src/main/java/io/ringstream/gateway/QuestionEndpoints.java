package io.ringstream.gateway;

import static io.ringstream.service.Cluster.Questions.MAX_GROUPS;
import static io.ringstream.service.Cluster.Questions.MAX_LOOKUP;
import static io.ringstream.service.Cluster.Questions.MAX_PAGE;
import static io.ringstream.service.Cluster.Questions.MAX_TREE_PAGE;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import io.ringstream.service.Cluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Turns requests into questions about the graph. */
final class QuestionEndpoints {
  private static final int DEFAULT_PAGE = 1000;
  private static final int DEFAULT_GROUPS = 100;

  private final Cluster cluster;

  QuestionEndpoints(Cluster cluster) {
    this.cluster = cluster;
  }

  CompletableFuture<Answer.Connected> connected(Call call) {
    Query query = call.query();
    return cluster.questions().connected(query.entity("a"), query.entity("b"), query.freshness());
  }

  CompletableFuture<Answer.Group> group(Call call) {
    return cluster.questions().group(call.query().entity("entity"), call.query().freshness());
  }

  CompletableFuture<Answer.Summary> summary(Call call) {
    return cluster.questions().summary(call.query().freshness());
  }

  CompletableFuture<Answer.Members> members(Call call) {
    Query query = call.query();
    String entity = query.entity("entity");
    int limit = query.limit(DEFAULT_PAGE, MAX_PAGE);
    return cluster.questions().members(entity, limit, query.cursor(), query.freshness());
  }

  CompletableFuture<Answer.Tree> tree(Call call) {
    Query query = call.query();
    String entity = query.entity("entity");
    int limit = query.limit(DEFAULT_PAGE, MAX_TREE_PAGE);
    return cluster.questions().tree(entity, limit, query.cursor(), query.freshness());
  }

  CompletableFuture<Answer.Groups> groups(Call call) {
    Query query = call.query();
    int limit = query.limit(DEFAULT_GROUPS, MAX_GROUPS);
    String given = query.optional("max_size");
    if (given != null) {
      long maxSize = Strict.whole("max_size", given, 1, Strict.MAX_WHOLE);
      return cluster.questions().smallGroups(maxSize, limit, query.cursor(), query.freshness());
    }
    if (query.cursor() != null) {
      throw Strict.invalid("cursor", "needs the max_size of the page before");
    }
    return cluster.questions().largestGroups(limit, query.freshness());
  }

  CompletableFuture<Answer.Histogram> histogram(Call call) {
    return cluster.questions().histogram(call.query().freshness());
  }

  CompletableFuture<Answer.Lookup> lookup(Call call) {
    List<String> entities = call.json().only("entities").texts("entities", MAX_LOOKUP);
    for (int i = 0; i < entities.size(); i++) {
      Strict.name("entities[" + i + "]", entities.get(i), 1, Link.MAX_NAME_BYTES);
    }
    return cluster.questions().lookup(entities, call.query().freshness());
  }
}
