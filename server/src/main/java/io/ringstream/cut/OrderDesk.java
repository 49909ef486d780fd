package io.ringstream.cut;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Code;
import io.ringstream.api.DryRun;
import io.ringstream.api.Holds;
import io.ringstream.api.Order;
import io.ringstream.api.Policy;
import io.ringstream.api.Refusal;
import io.ringstream.control.ControlClient;
import io.ringstream.control.ControlMessages.Find;
import io.ringstream.control.ControlMessages.HoldList;
import io.ringstream.control.ControlMessages.LiftHold;
import io.ringstream.control.ControlMessages.ListHolds;
import io.ringstream.control.ControlMessages.ListPolicies;
import io.ringstream.control.ControlMessages.Orders;
import io.ringstream.control.ControlMessages.Place;
import io.ringstream.control.ControlMessages.Policies;
import io.ringstream.control.ControlMessages.Present;
import io.ringstream.control.ControlMessages.Read;
import io.ringstream.control.ControlMessages.RemovePolicy;
import io.ringstream.control.ControlMessages.SetHold;
import io.ringstream.control.ControlMessages.SetPolicy;
import io.ringstream.control.ControlMessages.Withdraw;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Futures;
import io.ringstream.net.Loop;
import io.ringstream.net.PeerFailure;
import io.ringstream.net.Request;
import io.ringstream.net.Wire;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Directive;
import io.ringstream.plan.History;
import io.ringstream.plan.OrderCounts;
import io.ringstream.plan.Plan;
import io.ringstream.plan.StandingHold;
import io.ringstream.plan.Terms;
import io.ringstream.predicate.Formula;
import io.ringstream.service.Cluster;
import io.ringstream.shard.ShardMessages.Survey;
import io.ringstream.shard.ShardMessages.Surveyed;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
  private final OrderHistoryReader history;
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
    this.history = new OrderHistoryReader(briefing.history(), compiler);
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
        .thenCompose(formula -> submit(new Terms(kind, id, predicate, formula, tag, by, now)));
  }

  @Override
  public CompletableFuture<Order> placeLimitedCut(
      String id, String drop, long maxDropped, String by) {
    long now = calendar.millis();
    return compile(drop, now)
        .thenCompose(
            formula ->
                submit(
                    new Terms(Order.Kind.CUT, id, drop, formula, null, by, now, null, maxDropped)));
  }

  private CompletableFuture<Order> submit(Terms terms) {
    return onceMoreIfBehind(
        () -> {
          Map<String, String> holds =
              terms.kind() == Order.Kind.CUT
                  ? StandingHold.predicates(briefing.plan().holds())
                  : Map.of();
          return compileHolds(holds, terms.atMillis())
              .thenCompose(
                  held ->
                      one(
                          terms.kind(),
                          terms.id(),
                          earlier -> new Place(terms.sparing(held.orElse(null)), holds, earlier)));
        });
  }

  /** Control refuses what was prepared from an older plan, and the new one is a moment away. */
  private <T> CompletableFuture<T> onceMoreIfBehind(Supplier<CompletableFuture<T>> request) {
    return request
        .get()
        .exceptionallyCompose(
            failure ->
                PeerFailure.cause(failure) instanceof Refusal refusal
                        && refusal.code() == Code.UNAVAILABLE
                    ? endpoint.loop().pause(RETRY_MILLIS).thenCompose(_ -> request.get())
                    : failedFuture(failure));
  }

  /** What the holds spare from a cut that is ordered at that time, if there are any. */
  private CompletableFuture<Optional<Formula>> compileHolds(
      Map<String, String> holds, long nowMillis) {
    CompletableFuture<List<Formula>> all = completedFuture(List.of());
    for (String keep : holds.values()) {
      all =
          all.thenCompose(
              earlier ->
                  compileHold(keep, nowMillis)
                      .thenApply(
                          next -> Stream.concat(earlier.stream(), Stream.of(next)).toList()));
    }
    return all.thenApply(
        each -> each.isEmpty() ? Optional.empty() : Optional.of(new Formula.Or(each)));
  }

  /** A hold that compiled when it was set may fail at another time. It then keeps every link. */
  private CompletableFuture<Formula> compileHold(String keep, long nowMillis) {
    return compile(keep, nowMillis)
        .exceptionallyCompose(
            failure ->
                PeerFailure.cause(failure) instanceof Refusal refusal
                        && refusal.code() == Code.INVALID_PREDICATE
                    ? completedFuture(new Formula.Constant(true))
                    : failedFuture(failure));
  }

  @Override
  public CompletableFuture<Holds> holds() {
    return control
        .call(new ListHolds(), PATIENCE_MILLIS)
        .thenApply(list -> describe(list, List.of()));
  }

  @Override
  public CompletableFuture<Holds> setHold(String id, String keep, String by) {
    long now = calendar.millis();
    return compile(keep, now)
        .thenApply(formula -> Math.max(Wire.encode(formula).length, Wire.encode(keep).length))
        .thenCompose(bytes -> control.call(new SetHold(id, keep, bytes, by, now), PATIENCE_MILLIS))
        .thenApply(
            list ->
                describe(
                    list,
                    Optional.ofNullable(list.holds().get(id))
                        .map(StandingHold::cancelled)
                        .orElse(List.of())));
  }

  @Override
  public CompletableFuture<Holds> liftHold(String id, String by) {
    return control
        .call(new LiftHold(id, by), PATIENCE_MILLIS)
        .thenApply(list -> describe(list, List.of()));
  }

  @Override
  public CompletableFuture<Order> find(Order.Kind kind, String id) {
    return onceMoreIfBehind(() -> one(kind, id, earlier -> new Find(kind, id, earlier)));
  }

  @Override
  public CompletableFuture<List<Order>> list(Order.Kind kind) {
    return control
        .call(new Find(kind, null, History.Lookup.NOTHING), PATIENCE_MILLIS)
        .thenCompose(
            reply ->
                history
                    .withRetired(kind, reply)
                    .thenApply(all -> all.stream().map(order -> describe(order, reply)).toList()));
  }

  @Override
  public CompletableFuture<Order> withdraw(Order.Kind kind, String id, String by) {
    return one(kind, id, earlier -> new Withdraw(kind, id, by, calendar.millis(), earlier));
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
                    survey.shards().stream().mapToLong(Surveyed::held).sum(),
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
        .submitReadOnly(() -> compile(PolicyRunner.validate(policy), now))
        .thenCompose(_ -> policies(new SetPolicy(id, policy, by, now)));
  }

  /** What each shard makes of a predicate, at one watermark. */
  record Findings(long watermark, List<Surveyed> shards) {}

  CompletableFuture<Findings> survey(String predicate) {
    long now = calendar.millis();
    return compile(predicate, now)
        .thenCompose(
            formula ->
                control
                    .call(new Read(), PATIENCE_MILLIS)
                    .thenCompose(
                        present ->
                            holdsAt(present)
                                .thenCompose(holds -> compileHolds(holds, now))
                                .thenCompose(
                                    held -> surveyAll(formula, held.orElse(null), present))));
  }

  private CompletableFuture<Map<String, String>> holdsAt(Present present) {
    Plan plan = briefing.plan();
    return plan.version() >= present.planVersion()
        ? completedFuture(StandingHold.predicates(plan.holds()))
        : control
            .call(new ListHolds(), PATIENCE_MILLIS)
            .thenApply(list -> StandingHold.predicates(list.holds()));
  }

  private CompletableFuture<Findings> surveyAll(
      Formula formula, @Nullable Formula held, Present present) {
    Plan plan = briefing.plan();
    var shards = new ArrayList<CompletableFuture<Surveyed>>();
    for (int shard = 0; shard < plan.shards().size(); shard++) {
      long end = present.positions()[shard];
      var request =
          new Survey(
              shard, end, present.watermark(), present.planVersion(), formula, held, SURVEY_MILLIS);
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
    return new CompileQueue(compiler).compile(predicate, nowMillis);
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

  private CompletableFuture<Order> one(
      Order.Kind kind, String id, Function<History.Lookup, Request<Orders>> request) {
    return history
        .lookUp(kind, id)
        .thenCompose(earlier -> control.call(request.apply(earlier), PATIENCE_MILLIS))
        .thenApply(reply -> describe(reply.orders().getFirst(), reply));
  }

  private static Holds describe(HoldList list, List<String> cancelled) {
    var holds = new TreeMap<String, Holds.Hold>();
    list.holds()
        .forEach(
            (id, hold) ->
                holds.put(
                    id,
                    new Holds.Hold(
                        hold.keep(), hold.by(), Instant.ofEpochMilli(hold.sinceMillis()))));
    return new Holds(holds, cancelled);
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
    OrderCounts counts = done == null ? null : done.counts();
    boolean selects = terms.kind() == Order.Kind.TAGGING || terms.kind() == Order.Kind.MUTE;
    boolean runs = state == Order.State.RUNNING;
    return new Order(
        terms.kind(),
        terms.id(),
        state,
        terms.predicate(),
        terms.tag(),
        terms.maxDropped(),
        terms.by(),
        Instant.ofEpochMilli(terms.atMillis()),
        order.scope(),
        done == null ? null : done.watermark(),
        cut == null ? null : cut.dropped(),
        cut == null ? null : Objects.requireNonNullElse(counts, OrderCounts.NONE).held(),
        selects && counts != null ? counts.matched() : null,
        cut == null ? null : cut.kept(),
        cut != null && cut.purged(),
        runs ? running.progress() : null,
        runs ? running.secondsLeft() : null,
        order.state() instanceof Directive.Failed failed ? failed.reason() : null);
  }
}
