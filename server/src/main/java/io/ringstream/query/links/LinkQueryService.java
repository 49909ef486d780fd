package io.ringstream.query.links;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Answer;
import io.ringstream.api.ChainRule;
import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.LinkFilter;
import io.ringstream.api.LinkOrder;
import io.ringstream.api.Refusal;
import io.ringstream.metadata.ViewScope;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.fair.FairSemaphore;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.query.groups.ForestReader.TreePath;
import io.ringstream.query.groups.GroupQueryService;
import io.ringstream.query.groups.QuerySnapshot;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.ClusterApi.LinkQueries.Options;
import io.ringstream.shard.scan.ScanMessages;
import io.ringstream.shard.scan.ScanMessages.SortLinks;
import io.ringstream.shard.scan.ScanMessages.SortedLinks;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers questions about the stored links. Any thread may call. A node works on only a few at a
 * time, of which no client or token gets all, and each has a budget of time and memory.
 */
public final class LinkQueryService implements ClusterApi.LinkQueries {
  private static final Logger LOG = LoggerFactory.getLogger(LinkQueryService.class);

  static final int MAX_QUESTIONS = 8;

  /** A page of links that is not full by then is returned short. */
  private static final long PAGE_MILLIS = 1_200;

  /** A client that accepts approximate counts gets those of the links read by then. */
  private static final long APPROXIMATE_MILLIS = 600;

  private static final long SEARCH_MILLIS = 3_000;

  /** The search for a shorter chain than the forest's gets this long, once that one is known. */
  private static final long SHORTEN_MILLIS = 1_600;

  /** The time after the search in which its chain is fetched. */
  private static final long FETCH_MILLIS = 300;

  /** By then the forest's chain is returned, whatever the shards are doing. */
  private static final long PATH_MILLIS = 3_500;

  /**
   * After a shard has refused such a search, none is begun for this long for each shard. Every try
   * costs every shard a request, and the more shards there are, the more gateways try.
   */
  private static final long PAUSE_PER_SHARD_MILLIS = 200;

  private final LinkQueryStarter contexts;
  private final EventLoop timer;
  private final FairSemaphore places;
  private final AtomicLong shortensFromMillis;

  /** {@code timer} is a loop that is never held up. */
  public LinkQueryService(LinkQueryStarter contexts, EventLoop timer) {
    this(contexts, timer, new FairSemaphore(MAX_QUESTIONS), new AtomicLong(Long.MIN_VALUE));
  }

  private LinkQueryService(
      LinkQueryStarter contexts,
      EventLoop timer,
      FairSemaphore places,
      AtomicLong shortensFromMillis) {
    this.shortensFromMillis = shortensFromMillis;
    this.contexts = contexts;
    this.timer = timer;
    this.places = places;
  }

  /** The same questions, within the same limits, about the generation that {@code forest} reads. */
  public LinkQueryService in(ViewScope view, GroupQueryService forest) {
    return new LinkQueryService(
        new LinkQueryStarter(contexts, view, forest), timer, places, shortensFromMillis);
  }

  @Override
  public CompletableFuture<Answer.Neighbors> neighbors(
      String entity, boolean approximate, @Nullable String cursor, Options options) {
    var listing =
        new LinkQueryStarter.Listing(
            approximate ? "some neighbors" : "neighbors", List.of(entity), true);
    return admit(
        options,
        () ->
            contexts.page(
                listing,
                cursor,
                options,
                approximate ? APPROXIMATE_MILLIS : SEARCH_MILLIS,
                (context, at) ->
                    new NeighborPageBuilder(
                            context, entity, options.limit(), at, contexts.nowMillis())
                        .fill(approximate),
                (at, page, next, unknown) ->
                    new Answer.Neighbors(
                        at.watermark(),
                        at.stale(),
                        at.mutes(),
                        page.rows(),
                        next,
                        unknown,
                        page.approximate())));
  }

  @Override
  public CompletableFuture<Answer.Links> links(
      @Nullable String entity,
      @Nullable String other,
      LinkOrder order,
      @Nullable String cursor,
      Options options) {
    List<String> names = Stream.ofNullable(entity).toList();
    List<String> others = Stream.ofNullable(other).toList();
    var listing =
        new LinkQueryStarter.Listing(
            "links by " + order, Stream.concat(names.stream(), others.stream()).toList(), false);
    return admit(
        options,
        () ->
            contexts.page(
                listing,
                cursor,
                options,
                order == LinkOrder.ARRIVAL ? PAGE_MILLIS : SEARCH_MILLIS,
                (context, at) ->
                    order == LinkOrder.ARRIVAL
                        ? new LinkPageBuilder(context, names, others, options.limit(), at).fill()
                        : linksByTime(context, names, others, order, options.limit(), at),
                (at, page, next, _) ->
                    new Answer.Links(at.watermark(), at.stale(), at.mutes(), page.rows(), next)));
  }

  private CompletableFuture<ResultPage<Link>> linksByTime(
      LinkQueryContext context,
      List<String> names,
      List<String> others,
      LinkOrder order,
      int limit,
      LinkPageCursor at) {
    boolean newest = order == LinkOrder.NEWEST;
    long sinceMillis = at.waitingSinceMillis();
    return new SortedPageBuilder<Link, SortedLinks>(
            context,
            (scope, budget) ->
                new SortLinks(scope, budget, names, others, newest, at.after(), limit, sinceMillis),
            (same, _) -> same,
            limit,
            false,
            at,
            contexts.nowMillis())
        .fill();
  }

  @Override
  public CompletableFuture<Answer.Reach> reach(
      String entity, int hops, int maxDegree, ChainRule rule, boolean withLinks, Options options) {
    return answer(
        List.of(entity),
        options,
        context ->
            context
                .unknown()
                .thenCompose(
                    unknown ->
                        unknown.isEmpty()
                            ? new ReachSearch(context, rule, hops, maxDegree, options.limit())
                                .from(entity)
                                .thenApply(found -> reach(context, found, unknown))
                            : completedFuture(
                                reach(context, new ReachSearch.Result(List.of(), true), unknown)))
                .thenCompose(
                    reach ->
                        withLinks ? addLinks(context, reach, options) : completedFuture(reach)));
  }

  private static CompletableFuture<Answer.Reach> addLinks(
      LinkQueryContext context, Answer.Reach reach, Options options) {
    List<String> names = reach.entities().stream().map(Answer.Reached::entity).sorted().toList();
    if (names.isEmpty() || !context.hasTime()) {
      return completedFuture(reach.withLinks(List.of(), names.isEmpty()));
    }
    LinkPageCursor start = LinkPageCursor.first(context.snapshot(), 0, false);
    return new LinkPageBuilder(context, names, names, MAX_ROWS, start)
        .fill()
        .thenApply(
            page -> {
              options.memory().add(page.rows().stream().mapToLong(ScanMessages::bytesOf).sum());
              return reach.withLinks(page.rows(), page.next() == null);
            });
  }

  @Override
  public CompletableFuture<Answer.Search> search(String pattern, Options options) {
    return answer(
        List.of(),
        options,
        context ->
            new NameSearch(context, pattern, options.limit())
                .find(
                    names -> contexts.lookUp(names, context.snapshot().watermark(), options),
                    options.filter().muted()));
  }

  @Override
  public CompletableFuture<Answer.When> when(String a, String b, Options options) {
    return answer(
        List.of(a, b),
        options,
        context ->
            context
                .unknown()
                .thenCompose(unknown -> timeQuestions(context, options).when(a, b, unknown)));
  }

  @Override
  public CompletableFuture<Answer.History> history(String entity, Options options) {
    return answer(
        List.of(entity),
        options,
        context ->
            context
                .unknown()
                .thenCompose(
                    unknown ->
                        timeQuestions(context, options).history(entity, options.limit(), unknown)));
  }

  private TimeQuestions timeQuestions(LinkQueryContext context, Options options) {
    Answer.Entity first = context.snapshot().entities().getFirst();
    return new TimeQuestions(
        context,
        options.memory(),
        () ->
            first.size() > MAX_ROWS
                ? completedFuture(List.of())
                : contexts
                    .members(first.entity(), MAX_ROWS, context.snapshot().watermark(), options)
                    .thenApply(Answer.Members::members));
  }

  @Override
  public CompletableFuture<Answer.Hubs> hubs(Options options) {
    return answer(List.of(), options, context -> new HubRanking(context, options.limit()).find());
  }

  @Override
  public CompletableFuture<Answer.Path> path(String a, String b, ChainRule rule, Options options) {
    if (options.filter().equals(LinkFilter.NONE) && rule.equals(ChainRule.ANY)) {
      long startMillis = timer.nowMillis();
      return contexts
          .forest(options)
          .treePath(a, b, options.limit(), options.freshness())
          .thenCompose(tree -> shorten(tree, a, b, options, startMillis));
    }
    return answer(
        List.of(a, b),
        options,
        context ->
            context
                .unknown()
                .thenCompose(
                    unknown ->
                        (unknown.isEmpty()
                                ? search(context, rule, a, b, options)
                                : CompletableFuture.<ShortestPathSearch.Result>completedFuture(
                                    new ShortestPathSearch.NoChain()))
                            .thenApply(result -> path(context.snapshot(), result, unknown))));
  }

  private static CompletableFuture<ShortestPathSearch.Result> search(
      LinkQueryContext context, ChainRule rule, String a, String b, Options options) {
    if (context.areApart()) {
      return completedFuture(new ShortestPathSearch.NoChain());
    }
    if (!a.equals(b)) {
      return new ShortestPathSearch(context, rule, a, b, options.limit(), options.memory())
          .find(Integer.MAX_VALUE);
    }
    return context
        .anyLink(List.of(a), List.of())
        .thenApply(
            probe -> {
              if (probe.link() != null) {
                return new ShortestPathSearch.Found(List.of(), false);
              }
              return probe.finished()
                  ? new ShortestPathSearch.NoChain()
                  : new ShortestPathSearch.GaveUp(0);
            });
  }

  /** Never fails, and never takes long: the forest's chain will do if no better one is found. */
  private CompletableFuture<Answer.Path> shorten(
      TreePath tree, String a, String b, Options options, long startMillis) {
    Answer.Chain chain = tree.chain();
    boolean direct = !chain.truncated() && chain.links().size() <= 1;
    long leftMillis =
        Math.min(SHORTEN_MILLIS + FETCH_MILLIS, startMillis + PATH_MILLIS - timer.nowMillis());
    if (!chain.connected()
        || direct
        || leftMillis <= 0
        || timer.nowMillis() < shortensFromMillis.get()) {
      return completedFuture(path(chain, chain.connected() && direct));
    }
    var answer = new CompletableFuture<Answer.Path>();
    timer.after(leftMillis, () -> answer.complete(path(chain, false)));
    // Without a permit it looks only for a direct link, which needs no memory.
    boolean placed = tryTake(options.sender());
    int maxLinks = chain.truncated() ? Integer.MAX_VALUE : chain.links().size() - 1;
    contexts
        .openAt(
            tree.snapshot(),
            options,
            leftMillis - FETCH_MILLIS,
            context ->
                new ShortestPathSearch(
                        context.optional(), ChainRule.ANY, a, b, options.limit(), options.memory())
                    .find(placed ? maxLinks : 1)
                    .thenApply(result -> better(chain, context.snapshot(), result)))
        .whenComplete(
            (better, failure) -> {
              Throwable cause = failure == null ? null : RpcException.cause(failure);
              if (cause != null && !(cause instanceof Refusal || cause instanceof RpcException)) {
                LOG.error("The search for a shorter chain failed", cause);
              }
              if (cause instanceof Refusal refusal && refusal.code() == Code.BACKPRESSURE) {
                long shards = tree.snapshot().positions().length;
                shortensFromMillis.set(timer.nowMillis() + PAUSE_PER_SHARD_MILLIS * shards);
              }
              if (placed) {
                release(options.sender());
              }
              answer.complete(better == null ? path(chain, false) : better);
            });
    return answer;
  }

  private static Answer.Path better(
      Answer.Chain chain, QuerySnapshot at, ShortestPathSearch.Result result) {
    return switch (result) {
      case ShortestPathSearch.Found found -> path(at, found, List.of());
      case ShortestPathSearch.NoChain _ -> path(chain, false);
      case ShortestPathSearch.GaveUp gaveUp ->
          path(chain, !chain.truncated() && chain.links().size() <= gaveUp.fewestLinks());
    };
  }

  private static Answer.Path path(Answer.Chain chain, boolean shortest) {
    return new Answer.Path(
        chain.watermark(),
        chain.stale(),
        chain.mutes(),
        chain.connected(),
        chain.links(),
        chain.truncated(),
        shortest,
        chain.unknown());
  }

  private static Answer.Path path(
      QuerySnapshot at, ShortestPathSearch.Result result, List<String> unknown) {
    ShortestPathSearch.Found found = result instanceof ShortestPathSearch.Found it ? it : null;
    return new Answer.Path(
        at.watermark(),
        at.stale(),
        at.mutes(),
        result instanceof ShortestPathSearch.GaveUp ? null : found != null,
        found == null ? List.of() : found.links(),
        found != null && found.truncated(),
        found != null,
        unknown);
  }

  private static Answer.Reach reach(
      LinkQueryContext context, ReachSearch.Result found, List<String> unknown) {
    QuerySnapshot at = context.snapshot();
    return new Answer.Reach(
        at.watermark(), at.stale(), at.mutes(), found.rows(), found.complete(), unknown);
  }

  private <T> CompletableFuture<T> answer(
      List<String> names, Options options, Function<LinkQueryContext, CompletableFuture<T>> work) {
    return admit(options, () -> contexts.open(names, options, SEARCH_MILLIS, work));
  }

  private <T> CompletableFuture<T> admit(Options options, Supplier<CompletableFuture<T>> work) {
    if (!tryTake(options.sender())) {
      return failedFuture(
          new Refusal(Code.BACKPRESSURE, "Too many such questions are under way. Ask again."));
    }
    return work.get().whenComplete((_, _) -> release(options.sender()));
  }

  private boolean tryTake(ClientKey sender) {
    synchronized (places) {
      boolean free = places.hasOneFor(sender);
      if (free) {
        places.take(sender);
      }
      return free;
    }
  }

  private void release(ClientKey sender) {
    synchronized (places) {
      places.release(sender);
    }
  }
}
