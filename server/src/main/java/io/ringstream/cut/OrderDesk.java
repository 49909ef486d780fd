package io.ringstream.cut;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.DryRun;
import io.ringstream.api.Order;
import io.ringstream.api.Policy;
import io.ringstream.control.ControlClient;
import io.ringstream.control.ControlMessages.Find;
import io.ringstream.control.ControlMessages.ListPolicies;
import io.ringstream.control.ControlMessages.Orders;
import io.ringstream.control.ControlMessages.Place;
import io.ringstream.control.ControlMessages.Policies;
import io.ringstream.control.ControlMessages.Present;
import io.ringstream.control.ControlMessages.Read;
import io.ringstream.control.ControlMessages.RemovePolicy;
import io.ringstream.control.ControlMessages.SetPolicy;
import io.ringstream.control.ControlMessages.Withdraw;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Futures;
import io.ringstream.net.Loop;
import io.ringstream.net.Request;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Directive;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Terms;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.PredicateCompiler;
import io.ringstream.service.Cluster;
import io.ringstream.shard.ShardMessages.Survey;
import io.ringstream.shard.ShardMessages.Surveyed;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Checks orders, and puts them to control. Any thread may call. */
public final class OrderDesk implements Cluster.Orders {
  private static final long PATIENCE_MILLIS = 3_000;
  private static final long SURVEY_MILLIS = 2_000;
  private static final long RETRY_MILLIS = 300;

  private final Endpoint endpoint;
  private final Loop compiler;
  private final Briefing briefing;
  private final ControlClient control;
  private final InstantSource calendar;

  /** {@code compiler} is a loop that may be held up: the first predicate takes a second or so. */
  public OrderDesk(
      Endpoint endpoint,
      Loop compiler,
      Briefing briefing,
      ControlClient control,
      InstantSource calendar) {
    this.endpoint = endpoint;
    this.compiler = compiler;
    this.briefing = briefing;
    this.control = control;
    this.calendar = calendar;
  }

  @Override
  public CompletableFuture<Order> place(
      Order.Kind kind, String id, String predicate, @Nullable String tag, String by) {
    return placeAsOf(calendar.millis(), kind, id, predicate, tag, by);
  }

  /** Places an order that was first given at {@code now}, which its predicate may depend on. */
  public CompletableFuture<Order> placeAsOf(
      long now, Order.Kind kind, String id, String predicate, @Nullable String tag, String by) {
    return compile(predicate, now)
        .thenCompose(
            formula -> one(new Place(new Terms(kind, id, predicate, formula, tag, by, now))));
  }

  @Override
  public CompletableFuture<Order> find(Order.Kind kind, String id) {
    return one(new Find(kind, id));
  }

  @Override
  public CompletableFuture<List<Order>> list(Order.Kind kind) {
    return all(new Find(kind, null));
  }

  @Override
  public CompletableFuture<Order> withdraw(Order.Kind kind, String id, String by) {
    return one(new Withdraw(kind, id, by, calendar.millis()));
  }

  @Override
  public CompletableFuture<DryRun> dryRun(String predicate) {
    return survey(predicate)
        .thenApply(
            survey ->
                new DryRun(
                    survey.watermark(),
                    survey.shards().stream().mapToLong(Surveyed::matching).sum(),
                    survey.shards().stream().mapToLong(Surveyed::others).sum(),
                    survey.shards().stream().allMatch(Surveyed::exact)));
  }

  @Override
  public CompletableFuture<Map<String, Policy>> policies() {
    return policies(new ListPolicies());
  }

  @Override
  public CompletableFuture<Map<String, Policy>> setPolicy(
      String id, @Nullable Policy policy, String by) {
    long now = calendar.millis();
    if (policy == null) {
      return policies(new RemovePolicy(id, by));
    }
    return compiler
        .submit(() -> compile(PolicyRunner.validate(policy), now))
        .thenCompose(_ -> policies(new SetPolicy(id, policy, by, now)));
  }

  /** What each shard makes of a predicate, at one watermark. */
  record Findings(long watermark, List<Surveyed> shards) {}

  CompletableFuture<Findings> survey(String predicate) {
    return compile(predicate, calendar.millis())
        .thenCompose(
            formula ->
                control
                    .call(new Read(), PATIENCE_MILLIS)
                    .thenCompose(present -> surveyAll(formula, present)));
  }

  private CompletableFuture<Findings> surveyAll(Formula formula, Present present) {
    Plan plan = briefing.plan();
    var shards = new ArrayList<CompletableFuture<Surveyed>>();
    for (int shard = 0; shard < plan.shards().size(); shard++) {
      long end = present.positions()[shard];
      var request =
          new Survey(
              shard, end, present.watermark(), present.planVersion(), formula, SURVEY_MILLIS);
      shards.add(askCopies(plan, request).exceptionallyCompose(_ -> askAgain(plan, request)));
    }
    return Futures.all(shards).thenApply(surveyed -> new Findings(present.watermark(), surveyed));
  }

  private CompletableFuture<Surveyed> askCopies(Plan plan, Survey request) {
    List<Integer> copies = plan.placement(request.shard()).holders();
    return endpoint.callAny(copies, request, SURVEY_MILLIS + 1_000);
  }

  /** A copy may be a moment behind control, so it is worth one more try. */
  private CompletableFuture<Surveyed> askAgain(Plan plan, Survey request) {
    return endpoint.loop().pause(RETRY_MILLIS).thenCompose(_ -> askCopies(plan, request));
  }

  private CompletableFuture<Formula> compile(String predicate, long nowMillis) {
    return compiler.submit(
        () ->
            completedFuture(PredicateCompiler.compile(predicate, Instant.ofEpochMilli(nowMillis))));
  }

  private CompletableFuture<Map<String, Policy>> policies(Request<Policies> request) {
    return control
        .call(request, PATIENCE_MILLIS)
        .thenApply(
            reply -> {
              var policies = new TreeMap<String, Policy>();
              reply.policies().forEach((id, standing) -> policies.put(id, standing.policy()));
              return policies;
            });
  }

  private CompletableFuture<Order> one(Request<Orders> request) {
    return all(request).thenApply(List::getFirst);
  }

  private CompletableFuture<List<Order>> all(Request<Orders> request) {
    return control
        .call(request, PATIENCE_MILLIS)
        .thenApply(reply -> reply.orders().stream().map(order -> describe(order, reply)).toList());
  }

  private static Order describe(Directive order, Orders running) {
    Terms terms = order.terms();
    Order.State state =
        switch (order.state()) {
          case Directive.Queued _ -> Order.State.QUEUED;
          case Directive.Running _ -> Order.State.RUNNING;
          case Directive.Done _ -> Order.State.DONE;
          case Directive.Cancelled _ -> Order.State.CANCELLED;
          case Directive.Failed _ -> Order.State.FAILED;
        };
    Directive.Done done = order.state() instanceof Directive.Done it ? it : null;
    Directive.Done cut = terms.kind() == Order.Kind.CUT ? done : null;
    boolean runs = state == Order.State.RUNNING;
    return new Order(
        terms.kind(),
        terms.id(),
        state,
        terms.predicate(),
        terms.tag(),
        terms.by(),
        Instant.ofEpochMilli(terms.atMillis()),
        order.scope(),
        done == null ? null : done.watermark(),
        cut == null ? null : cut.dropped(),
        cut == null ? null : cut.kept(),
        cut != null && cut.purged(),
        runs ? running.progress() : null,
        runs ? running.secondsLeft() : null,
        order.state() instanceof Directive.Failed failed ? failed.reason() : null);
  }
}
