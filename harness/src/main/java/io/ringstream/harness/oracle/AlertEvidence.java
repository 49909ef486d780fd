package io.ringstream.harness.oracle;

import static io.ringstream.harness.oracle.Promise.ALERTS_SHOW_REAL_LINKS;
import static io.ringstream.harness.oracle.Promise.PATHS_ARE_REAL;

import io.ringstream.api.Alert;
import io.ringstream.api.Link;
import java.util.HashSet;
import java.util.List;

/** Judges the link or the path that came with an alert, by the graph as it stands. */
record AlertEvidence(Graph graph, Verdict verdict) {
  private static final int MAX_PATH_LINKS = 10;

  void checkLink(Alert alert, Link link) {
    boolean showsTheMatch = link.src().equals(alert.a()) || link.dst().equals(alert.a());
    verdict.require(showsTheMatch && graph.stores(link), ALERTS_SHOW_REAL_LINKS, alert);
  }

  void checkPath(Alert alert, List<Link> path) {
    String at = alert.a();
    var visited = new HashSet<>(List.of(at));
    for (Link link : path) {
      boolean follows = link.src().equals(at) || link.dst().equals(at);
      at = link.src().equals(at) ? link.dst() : link.src();
      verdict.require(graph.has(link) && follows && visited.add(at), PATHS_ARE_REAL, link, alert);
    }
    boolean arrives = at.equals(alert.b()) && path.size() <= MAX_PATH_LINKS;
    verdict.require(arrives, PATHS_ARE_REAL, "ends at", at, alert);
  }
}
