package io.ringstream.harness.history;

import io.ringstream.api.Freshness;
import io.ringstream.harness.http.Request;
import io.ringstream.harness.workload.Workload;
import java.util.Locale;

/** A question about the entities {@code a} and {@code b}; a kind ignores what it does not need. */
public record Question(Kind kind, int a, int b, int limit, Freshness freshness) {

  public enum Kind {
    CONNECTED,
    GROUP,
    SUMMARY,
    MEMBERS,
    PATH
  }

  public static Question summary(Freshness freshness) {
    return new Question(Kind.SUMMARY, 0, 0, 0, freshness);
  }

  public Request request(Workload workload) {
    Request bare = Request.get("/v1/" + kind.name().toLowerCase(Locale.ROOT));
    String first = workload.name(a);
    Request request =
        switch (kind) {
          case CONNECTED -> bare.with("a", first).with("b", workload.name(b));
          case GROUP -> bare.with("entity", first);
          case SUMMARY -> bare;
          case MEMBERS -> bare.with("entity", first).with("limit", limit);
          case PATH -> bare.with("a", first).with("b", workload.name(b)).with("limit", limit);
        };
    if (freshness.allowStale()) {
      request = request.with("allow_stale", true);
    }
    long floor = freshness.minWatermark();
    return floor > 0 ? request.with("min_watermark", floor) : request;
  }
}
