package io.ringstream.gateway;

import io.ringstream.api.DryRun;
import io.ringstream.api.Holds;
import io.ringstream.api.Link;
import io.ringstream.api.Order;
import io.ringstream.api.Order.Kind;
import io.ringstream.api.Policy;
import io.ringstream.service.Cluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Turns requests into cuts, mutes, taggings, holds and policies. The cluster checks their
 * predicates.
 */
final class OrderEndpoints {
  private static final long MAX_PERIOD_SECONDS = Duration.ofDays(3650).toSeconds();
  private static final int MAX_EXCEPT_TAGS = 64;

  /** A record and no plain map, so that each policy is written with its kind. */
  record Policies(Map<String, Policy> policies) {}

  private final Cluster cluster;

  OrderEndpoints(Cluster cluster) {
    this.cluster = cluster;
  }

  CompletableFuture<Order> cut(Call call) {
    JsonBody body = call.json().only("drop", "max_dropped");
    String drop = body.text("drop");
    if (!body.has("max_dropped")) {
      return cluster.orders().place(Kind.CUT, call.id(), drop, null, call.caller());
    }
    long maxDropped = body.whole("max_dropped", 0, Strict.MAX_WHOLE);
    return cluster.orders().placeLimitedCut(call.id(), drop, maxDropped, call.caller());
  }

  CompletableFuture<Order> mute(Call call) {
    String where = call.json().only("where").text("where");
    return cluster.orders().place(Kind.MUTE, call.id(), where, null, call.caller());
  }

  CompletableFuture<Order> tag(Call call) {
    JsonBody body = call.json().only("tag", "where");
    String tag = Strict.label("tag", body.text("tag"), 1, Link.MAX_TAG_BYTES);
    return cluster.orders().place(Kind.TAGGING, call.id(), body.text("where"), tag, call.caller());
  }

  Route.Endpoint finding(Kind kind) {
    return call -> cluster.orders().find(kind, call.orderId());
  }

  Route.Endpoint withdrawing(Kind kind) {
    return call -> cluster.orders().withdraw(kind, call.orderId(), call.caller());
  }

  CompletableFuture<Map<String, List<Order>>> list(Kind kind, String field) {
    return cluster.orders().list(kind).thenApply(orders -> Map.of(field, orders));
  }

  CompletableFuture<DryRun> dryRun(Call call) {
    return cluster.orders().dryRun(call.json().only("drop").text("drop"));
  }

  CompletableFuture<Holds> setHold(Call call) {
    return cluster
        .orders()
        .setHold(call.id(), call.json().only("keep").text("keep"), call.caller());
  }

  CompletableFuture<Holds> liftHold(Call call) {
    return cluster.orders().liftHold(call.id(), call.caller());
  }

  CompletableFuture<Policies> policies() {
    return cluster.orders().policies().thenApply(Policies::new);
  }

  CompletableFuture<Policies> setPolicy(Call call) {
    JsonBody body = call.json();
    Policy policy =
        switch (body.text("kind")) {
          case "schedule" -> schedule(body.only("kind", "drop", "every_seconds"));
          case "aging" ->
              aging(body.only("kind", "threshold", "keep", "except_tags", "min_age_seconds"));
          default -> throw Strict.invalid("kind", "must be schedule or aging");
        };
    return cluster.orders().setPolicy(call.id(), policy, call.caller()).thenApply(Policies::new);
  }

  CompletableFuture<Policies> removePolicy(Call call) {
    return cluster.orders().setPolicy(call.id(), null, call.caller()).thenApply(Policies::new);
  }

  private static Policy schedule(JsonBody body) {
    return new Policy.Schedule(
        body.text("drop"), body.whole("every_seconds", 1, MAX_PERIOD_SECONDS));
  }

  private static Policy aging(JsonBody body) {
    List<String> tags =
        body.has("except_tags") ? body.texts("except_tags", MAX_EXCEPT_TAGS) : List.of();
    tags.forEach(tag -> Strict.label("except_tags", tag, 0, Link.MAX_TAG_BYTES));
    long minAgeSeconds =
        body.has("min_age_seconds")
            ? body.whole("min_age_seconds", 0, MAX_PERIOD_SECONDS)
            : Policy.Aging.DEFAULT_MIN_AGE_SECONDS;
    return new Policy.Aging(body.share("threshold"), body.share("keep"), tags, minAgeSeconds);
  }
}
