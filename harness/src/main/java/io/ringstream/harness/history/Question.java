package io.ringstream.harness.history;

import io.ringstream.api.Freshness;
import io.ringstream.harness.http.Request;
import io.ringstream.harness.workload.ViewRule;
import io.ringstream.harness.workload.Workload;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A question about the entities {@code a} and {@code b}; a kind ignores what it does not need.
 *
 * @param view null for the whole graph
 */
public record Question(
    Kind kind,
    int a,
    int b,
    int limit,
    Freshness freshness,
    LinkScope scope,
    @Nullable ViewRule view) {

  public enum Kind {
    CONNECTED,
    GROUP,
    SUMMARY,
    MEMBERS,
    PATH,
    NEIGHBORS,
    /** Those of the pair, or all those of {@code a} if the two are the same. */
    LINKS,
    REACH,
    SEARCH,
    FILTERED_PATH;

    public static final List<Kind> ABOUT_GROUPS = List.of(CONNECTED, GROUP, SUMMARY, MEMBERS, PATH);

    /** To judge these, the oracle must keep every link in memory. */
    public static final List<Kind> ABOUT_LINKS =
        List.of(NEIGHBORS, LINKS, REACH, SEARCH, FILTERED_PATH);
  }

  public Question(Kind kind, int a, int b, int limit, Freshness freshness) {
    this(kind, a, b, limit, freshness, LinkScope.ALL);
  }

  public Question(Kind kind, int a, int b, int limit, Freshness freshness, LinkScope scope) {
    this(kind, a, b, limit, freshness, scope, null);
  }

  public Question about(@Nullable ViewRule other) {
    return new Question(kind, a, b, limit, freshness, scope, other);
  }

  public Search search(Workload workload) {
    return Search.finding(workload.name(a), b);
  }

  public static Question summary(Freshness freshness) {
    return new Question(Kind.SUMMARY, 0, 0, 0, freshness);
  }

  public Request request(Workload workload) {
    Request bare =
        Request.get("/v1/" + kind.name().toLowerCase(Locale.ROOT).replace("filtered_", ""));
    String first = workload.name(a);
    Request request =
        switch (kind) {
          case CONNECTED -> bare.with("a", first).with("b", workload.name(b));
          case GROUP -> bare.with("entity", first);
          case SUMMARY -> bare;
          case MEMBERS, NEIGHBORS -> bare.with("entity", first).with("limit", limit);
          case PATH, FILTERED_PATH ->
              bare.with("a", first).with("b", workload.name(b)).with("limit", limit);
          case LINKS ->
              (a == b ? bare : bare.with("other", workload.name(b)))
                  .with("entity", first)
                  .with("limit", limit);
          case REACH ->
              bare.with("entity", first)
                  .with("hops", scope.hops())
                  .with("max_degree", scope.maxDegree())
                  .with("limit", limit);
          case SEARCH -> bare.with("q", search(workload).pattern()).with("limit", limit);
        };
    if (Kind.ABOUT_LINKS.contains(kind)) {
      request = request.with("where", scope.where().rule().cel()).with("muted", scope.muted());
    }
    if (view != null) {
      request = request.with("view", view.id());
    }
    if (freshness.allowStale()) {
      request = request.with("allow_stale", true);
    }
    long floor = freshness.minWatermark();
    return floor > 0 ? request.with("min_watermark", floor) : request;
  }
}
