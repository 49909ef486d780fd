package io.ringstream.query;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Code;
import io.ringstream.api.Freshness;
import io.ringstream.api.LinkFilter;
import io.ringstream.api.Refusal;
import io.ringstream.cut.CompileQueue;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Loop;
import io.ringstream.net.PeerFailure;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Plan;
import io.ringstream.predicate.Formula;
import io.ringstream.question.Inquiry;
import io.ringstream.question.Seal;
import io.ringstream.question.Snapshot;
import io.ringstream.service.Cluster.LinkQueries.Options;
import io.ringstream.shard.SnapshotReader;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts questions: it compiles the predicate, takes the snapshot or restores a cursor's, and then
 * runs the question on the query loop. Any thread may call.
 */
public final class QueryContexts {
  private static final long REFUSE_MILLIS = 4_000;
  private static final long RETRY_MILLIS = 30;

  /** A question that has waited long for its snapshot still gets this long to read. */
  private static final long MIN_WORK_MILLIS = 300;

  private final Endpoint endpoint;
  private final Loop loop;
  private final Loop compiler;
  private final Briefing briefing;
  private final Inquiry forest;
  private final InstantSource calendar;
  private final long bytesPerQuestion;

  /**
   * What is listed, apart from the filter.
   *
   * @param hasUnknown the answer says whether the names are unknown
   */
  record Listing(String kind, List<String> names, boolean hasUnknown) {}

  /** Makes the answer from a page's rows. */
  interface PageAnswer<T, A> {
    A of(Snapshot at, List<T> rows, @Nullable String next, List<String> unknown);
  }

  /** {@code bytes} is for all the questions that this node coordinates. */
  public QueryContexts(
      Endpoint endpoint,
      Loop compiler,
      Briefing briefing,
      Inquiry forest,
      InstantSource calendar,
      long bytes) {
    this.endpoint = endpoint;
    this.loop = endpoint.loop();
    this.compiler = compiler;
    this.briefing = briefing;
    this.forest = forest;
    this.calendar = calendar;
    bytesPerQuestion = bytes / LinkQueryService.MAX_QUESTIONS;
  }

  Inquiry forest() {
    return forest;
  }

  /** The groups of some names, at that watermark or a later one. It completes on the query loop. */
  CompletableFuture<Snapshot> lookUp(List<String> names, long watermark) {
    return onLoop(forest.snapshot(names, new Freshness(true, watermark)));
  }

  /** Runs a question at a new snapshot, and again at a newer one if a cut overtakes it. */
  <T> CompletableFuture<T> open(
      List<String> names,
      Options options,
      long workMillis,
      Function<QueryContext, CompletableFuture<T>> work) {
    return open(names, options, calendar.millis(), workMillis, work);
  }

  /** Runs one page of a listing, at the snapshot of its first page. */
  <T, A> CompletableFuture<A> page(
      Listing listing,
      @Nullable String cursor,
      Options options,
      long workMillis,
      BiFunction<QueryContext, PageCursor, CompletableFuture<Page<T>>> fill,
      PageAnswer<T, A> answer) {
    BiFunction<QueryContext, PageCursor, CompletableFuture<A>> serve =
        (context, at) ->
            fill.apply(context, at)
                .thenApply(
                    page ->
                        answer.of(
                            context.snapshot(),
                            page.rows(),
                            page.next() == null
                                ? null
                                : seal(listing, options).close(page.next().encode()),
                            at.unknown() ? listing.names() : List.of()));
    if (cursor != null) {
      long startMillis = loop.nowMillis();
      return loop.submitReadOnly(
          () -> {
            PageCursor at = PageCursor.decode(seal(listing, options).open(cursor));
            return onLoop(resume(at, options, startMillis, workMillis))
                .thenCompose(context -> serve.apply(context, at));
          });
    }
    long nowMillis = calendar.millis();
    return open(
        listing.hasUnknown() ? listing.names() : List.of(),
        options,
        nowMillis,
        workMillis,
        context ->
            context
                .unknown()
                .thenCompose(
                    unknown ->
                        serve.apply(
                            context,
                            PageCursor.first(context.snapshot(), nowMillis, !unknown.isEmpty()))));
  }

  private <T> CompletableFuture<T> open(
      List<String> names,
      Options options,
      long nowMillis,
      long workMillis,
      Function<QueryContext, CompletableFuture<T>> work) {
    long startMillis = loop.nowMillis();
    return compile(options.filter(), nowMillis)
        .thenCompose(
            where ->
                retry(
                    startMillis,
                    Code.CURSOR_EXPIRED,
                    () ->
                        onLoop(forest.snapshot(names, options.freshness()))
                            .thenCompose(
                                snapshot ->
                                    work.apply(
                                        context(
                                            snapshot, where, options, startMillis, workMillis)))));
  }

  /** The forest is asked too, so that a cursor never outlives a cut that someone has seen done. */
  private CompletableFuture<QueryContext> resume(
      PageCursor at, Options options, long startMillis, long workMillis) {
    if (at.watermark() < options.freshness().minWatermark()) {
      throw new Refusal(
          Code.CURSOR_EXPIRED,
          "This cursor is older than min_watermark. Start again from the first page.");
    }
    return compile(options.filter(), at.nowMillis())
        .thenCompose(
            where ->
                retry(
                    startMillis,
                    null,
                    () ->
                        lookUp(List.of(), at.watermark())
                            .thenApply(
                                now ->
                                    context(
                                        restore(at, briefing.atLeast(now.planVersion())),
                                        where,
                                        options,
                                        startMillis,
                                        workMillis))));
  }

  private static Snapshot restore(PageCursor at, Plan plan) {
    SnapshotReader.requireNoCutAfter(plan, at.watermark());
    List<String> mutes =
        plan.mutes(plan.ordersInEffectAt(at.watermark())).stream()
            .map(mute -> mute.terms().id())
            .toList();
    return new Snapshot(at.watermark(), at.stale(), mutes, at.planVersion(), at.ends(), List.of());
  }

  /**
   * Tries again after a peer's failure, and after a refusal with that code, while there is time.
   */
  private <T> CompletableFuture<T> retry(
      long startMillis, @Nullable Code temporary, Supplier<CompletableFuture<T>> attempt) {
    return loop.submitReadOnly(attempt)
        .exceptionallyCompose(
            failure -> {
              Throwable cause = PeerFailure.cause(failure);
              boolean overtaken = cause instanceof Refusal refusal && refusal.code() == temporary;
              if (!overtaken && !(cause instanceof PeerFailure)) {
                return failedFuture(cause);
              }
              if (loop.nowMillis() - startMillis < REFUSE_MILLIS / 2) {
                return loop.pause(RETRY_MILLIS)
                    .thenCompose(_ -> retry(startMillis, temporary, attempt));
              }
              return failedFuture(
                  overtaken
                      ? Refusal.unavailable("A cut has just taken effect. Ask again.")
                      : cause);
            });
  }

  private QueryContext context(
      Snapshot snapshot,
      Optional<Formula> where,
      Options options,
      long startMillis,
      long workMillis) {
    var limits =
        new QueryContext.Limits(
            Math.max(startMillis + workMillis, loop.nowMillis() + MIN_WORK_MILLIS),
            startMillis + REFUSE_MILLIS,
            bytesPerQuestion,
            false);
    return new QueryContext(
        endpoint, briefing, snapshot, where.orElse(null), options.filter().muted(), limits);
  }

  private CompletableFuture<Optional<Formula>> compile(LinkFilter filter, long nowMillis) {
    String where = filter.where();
    return where == null
        ? completedFuture(Optional.empty())
        : new CompileQueue(compiler).compile(where, nowMillis).thenApply(Optional::of);
  }

  /** A cursor is valid only for the question that it came from. No name has a line break. */
  private Seal seal(Listing listing, Options options) {
    LinkFilter filter = options.filter();
    return new Seal(
        briefing.plan().key(),
        String.join(
            "\n",
            "\0" + listing.kind() + listing.names().size() + filter.muted(),
            String.join("\n", listing.names()),
            filter.where() == null ? "" : filter.where()));
  }

  /** Call it on the query loop: then whatever is chained to the result runs there too. */
  private <T> CompletableFuture<T> onLoop(CompletableFuture<T> future) {
    var moved = new CompletableFuture<T>();
    loop.when(future, moved::complete, moved::completeExceptionally);
    return moved;
  }
}
