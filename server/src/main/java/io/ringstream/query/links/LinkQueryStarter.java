package io.ringstream.query.links;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Answer;
import io.ringstream.api.Code;
import io.ringstream.api.Freshness;
import io.ringstream.api.LinkFilter;
import io.ringstream.api.Refusal;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.job.PredicateCompileQueue;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.ViewScope;
import io.ringstream.model.CursorSigner;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.predicate.Formula;
import io.ringstream.query.groups.GroupQueryService;
import io.ringstream.query.groups.QuerySnapshot;
import io.ringstream.service.ClusterApi.LinkQueries.Options;
import io.ringstream.shard.read.WatermarkLinkReader;
import java.util.List;
import java.util.Objects;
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
public final class LinkQueryStarter {
  private static final long REFUSE_MILLIS = 4_000;
  private static final long RETRY_MILLIS = 30;

  /** A question that has waited long for its snapshot still gets this long to read. */
  private static final long MIN_WORK_MILLIS = 300;

  private final LoopRpc endpoint;
  private final EventLoop loop;
  private final PredicateCompileQueue predicates;
  private final MetadataCache metadataCache;
  private final GroupQueryService forest;
  private final ClusterClock calendar;
  private final long bytesPerQuestion;
  private final @Nullable ViewScope view;

  /**
   * What is listed, apart from the filter.
   *
   * @param hasUnknown the answer says whether the names are unknown
   */
  record Listing(String kind, List<String> names, boolean hasUnknown) {}

  /** Makes the answer from a page's rows. */
  interface PageAnswer<T, A> {
    A of(QuerySnapshot at, ResultPage<T> page, @Nullable String next, List<String> unknown);
  }

  /** {@code bytes} is for all the questions that this node coordinates. */
  public LinkQueryStarter(
      LoopRpc endpoint,
      EventLoop compiler,
      MetadataCache metadataCache,
      GroupQueryService forest,
      ClusterClock calendar,
      long bytes) {
    this.endpoint = endpoint;
    this.loop = endpoint.loop();
    this.predicates = new PredicateCompileQueue(compiler);
    this.metadataCache = metadataCache;
    this.forest = forest;
    this.calendar = calendar;
    bytesPerQuestion = bytes / LinkQueryService.MAX_QUESTIONS;
    view = null;
  }

  /** The same for one generation of a view, which {@code forest} must read. */
  LinkQueryStarter(LinkQueryStarter main, ViewScope view, GroupQueryService forest) {
    this.endpoint = main.endpoint;
    this.loop = main.loop;
    this.predicates = main.predicates;
    this.metadataCache = main.metadataCache;
    this.forest = forest;
    this.calendar = main.calendar;
    this.bytesPerQuestion = main.bytesPerQuestion;
    this.view = view;
  }

  GroupQueryService forest(Options options) {
    return forest.askedBy(options.sender(), options.memory());
  }

  /** The groups of some names, at that watermark or a later one. It completes on the query loop. */
  CompletableFuture<QuerySnapshot> lookUp(List<String> names, long watermark, Options options) {
    return onLoop(forest(options).snapshot(names, new Freshness(true, watermark)));
  }

  /**
   * A page of an entity's group, at that watermark or a later one. It completes on the query loop.
   */
  CompletableFuture<Answer.Members> members(
      String entity, int limit, long watermark, Options options) {
    return onLoop(forest(options).members(entity, limit, null, new Freshness(true, watermark)));
  }

  /** Runs a question at a new snapshot, and again at a newer one if a cut overtakes it. */
  <T> CompletableFuture<T> open(
      List<String> names,
      Options options,
      long workMillis,
      Function<LinkQueryContext, CompletableFuture<T>> work) {
    return open(names, options, calendar.millis(), workMillis, work);
  }

  /** Runs a question without a filter once, at a snapshot that the forest has given. */
  <T> CompletableFuture<T> openAt(
      QuerySnapshot snapshot,
      Options options,
      long workMillis,
      Function<LinkQueryContext, CompletableFuture<T>> work) {
    long startMillis = loop.nowMillis();
    return loop.submitReadOnly(
        () -> work.apply(context(snapshot, Optional.empty(), options, startMillis, workMillis)));
  }

  /** The cluster's time of day. */
  long nowMillis() {
    return calendar.millis();
  }

  /** Runs one page of a listing, at the snapshot of its first page. */
  <T, A> CompletableFuture<A> page(
      Listing listing,
      @Nullable String cursor,
      Options options,
      long workMillis,
      BiFunction<LinkQueryContext, LinkPageCursor, CompletableFuture<ResultPage<T>>> fill,
      PageAnswer<T, A> answer) {
    BiFunction<LinkQueryContext, LinkPageCursor, CompletableFuture<A>> serve =
        (context, at) ->
            fill.apply(context, at)
                .thenApply(
                    page ->
                        answer.of(
                            context.snapshot(),
                            page,
                            page.next() == null
                                ? null
                                : seal(listing, options).close(page.next().encode()),
                            at.unknown() ? listing.names() : List.of()));
    if (cursor != null) {
      long startMillis = loop.nowMillis();
      return loop.submitReadOnly(
          () -> {
            LinkPageCursor at = LinkPageCursor.decode(seal(listing, options).open(cursor));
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
                            LinkPageCursor.first(
                                context.snapshot(), nowMillis, !unknown.isEmpty()))));
  }

  private <T> CompletableFuture<T> open(
      List<String> names,
      Options options,
      long nowMillis,
      long workMillis,
      Function<LinkQueryContext, CompletableFuture<T>> work) {
    long startMillis = loop.nowMillis();
    return compile(options, nowMillis)
        .thenApply(
            formula -> {
              calendar.requireAgreedFor(
                  Objects.requireNonNullElse(options.filter().where(), ""), nowMillis);
              return formula;
            })
        .thenCompose(
            where ->
                retry(
                    startMillis,
                    Code.CURSOR_EXPIRED,
                    () ->
                        onLoop(forest(options).snapshot(names, options.freshness()))
                            .thenCompose(
                                snapshot ->
                                    work.apply(
                                        context(
                                            snapshot, where, options, startMillis, workMillis)))));
  }

  /** The forest is asked too, so that a cursor never outlives a cut that someone has seen done. */
  private CompletableFuture<LinkQueryContext> resume(
      LinkPageCursor at, Options options, long startMillis, long workMillis) {
    if (at.watermark() < options.freshness().minWatermark()) {
      throw new Refusal(
          Code.CURSOR_EXPIRED,
          "This cursor is older than min_watermark. Start again from the first page.");
    }
    if (view != null && at.watermark() < view.sinceWatermark()) {
      throw new Refusal(
          Code.CURSOR_EXPIRED,
          "The view has been built again since the first page. Start again from the first page.");
    }
    return compile(options, at.nowMillis())
        .thenCompose(
            where ->
                retry(
                    startMillis,
                    null,
                    () ->
                        lookUp(List.of(), at.watermark(), options)
                            .thenApply(
                                now ->
                                    context(
                                        restore(at, metadataCache.atLeast(now.metadataVersion())),
                                        where,
                                        options,
                                        startMillis,
                                        workMillis))));
  }

  private QuerySnapshot restore(LinkPageCursor at, ClusterMetadata metadata) {
    WatermarkLinkReader.requireNoCutAfter(metadata, at.watermark());
    List<String> mutes =
        view != null
            ? List.of()
            : metadata.mutes(metadata.jobs().inEffectAt(at.watermark())).stream()
                .map(mute -> mute.spec().id())
                .toList();
    return new QuerySnapshot(
        at.watermark(), at.stale(), mutes, at.metadataVersion(), at.ends(), List.of());
  }

  /**
   * Tries again after a peer's failure, and after a refusal with that code, while there is time.
   */
  private <T> CompletableFuture<T> retry(
      long startMillis, @Nullable Code temporary, Supplier<CompletableFuture<T>> attempt) {
    return loop.submitReadOnly(attempt)
        .exceptionallyCompose(
            failure -> {
              Throwable cause = RpcException.cause(failure);
              boolean overtaken = cause instanceof Refusal refusal && refusal.code() == temporary;
              if (!overtaken && !(cause instanceof RpcException)) {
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

  private LinkQueryContext context(
      QuerySnapshot snapshot,
      Optional<Formula> where,
      Options options,
      long startMillis,
      long workMillis) {
    var limits =
        new LinkQueryContext.Limits(
            Math.max(startMillis + workMillis, loop.nowMillis() + MIN_WORK_MILLIS),
            startMillis + REFUSE_MILLIS,
            bytesPerQuestion,
            false,
            options.sender().token());
    if (view != null) {
      Formula selected = view.selection().formula();
      Formula both = where.isEmpty() ? selected : new Formula.And(List.of(selected, where.get()));
      return new LinkQueryContext(endpoint, metadataCache, snapshot, both, true, limits);
    }
    return new LinkQueryContext(
        endpoint, metadataCache, snapshot, where.orElse(null), options.filter().muted(), limits);
  }

  private CompletableFuture<Optional<Formula>> compile(Options options, long nowMillis) {
    String where = options.filter().where();
    return where == null
        ? completedFuture(Optional.empty())
        : predicates.compile(where, nowMillis, options.sender().token()).thenApply(Optional::of);
  }

  /** A cursor is valid only for the question that it came from. No name has a line break. */
  private CursorSigner seal(Listing listing, Options options) {
    LinkFilter filter = options.filter();
    return new CursorSigner(
        metadataCache.metadata().key(),
        String.join(
            "\n",
            "\0"
                + LinkPageCursor.LAYOUT
                + listing.kind()
                + listing.names().size()
                + filter.muted()
                + (view == null ? "" : " " + view.id()),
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
