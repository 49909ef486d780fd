package io.ringstream.node;

import io.ringstream.api.Answer;
import io.ringstream.api.ChainRule;
import io.ringstream.api.Freshness;
import io.ringstream.api.LinkFilter;
import io.ringstream.metadata.Forest;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.GraphQueries;
import io.ringstream.watch.AlertPaths;
import java.util.concurrent.CompletableFuture;

/** Asks for the paths of alerts as any client would, but within a fair share of their own. */
record AlertPathSearch(ClusterApi cluster) implements AlertPaths.Search {
  private static final ClientKey ALERTS = new ClientKey("(alerts)", "");

  @Override
  public CompletableFuture<Answer.Path> find(String forest, String a, String b) {
    return forest.equals(Forest.MAIN_VIEW)
        ? pathIn(cluster, a, b)
        : cluster
            .views()
            .ask(forest, graph -> pathIn(graph, a, b))
            .thenApply(Answer.InView::answer);
  }

  private static CompletableFuture<Answer.Path> pathIn(GraphQueries graph, String a, String b) {
    var options =
        new ClusterApi.LinkQueries.Options(
            LinkFilter.NONE, AlertPaths.MAX_LINKS, Freshness.FRESH, ALERTS);
    return graph.linkQueries().path(a, b, ChainRule.ANY, options);
  }
}
