package io.ringstream.query.groups;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.forest.EntityLookup;
import io.ringstream.forest.GroupSizeHistogram;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.model.NameHasher;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.ring.protocol.RingMessages.LookupRequest;
import io.ringstream.ring.protocol.RingMessages.LookupResponse;
import io.ringstream.ring.protocol.RingMessages.ReadView;
import io.ringstream.ring.protocol.RingMessages.Shape;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.ReplyMemory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers questions about groups. Any thread may call. */
public final class GroupQueryService implements ClusterApi.Questions {
  private static final long TIMEOUT_MILLIS = 4_000;
  private static final long RETRY_MILLIS = 30;

  /** The head gives up this much sooner than the asker, so that its reason gets back. */
  private static final long MARGIN_MILLIS = 400;

  /** A search for groups ends this long before time is up, to put names to what it has found. */
  private static final long NAMING_MILLIS = 1_200;

  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final String token;
  private final ReplyMemory memory;

  public GroupQueryService(LoopRpc endpoint, MetadataCache metadataCache) {
    this(endpoint, metadataCache, LookupRequest.NO_TOKEN, ReplyMemory.unlimited());
  }

  private GroupQueryService(
      LoopRpc endpoint, MetadataCache metadataCache, String token, ReplyMemory memory) {
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
    this.token = token;
    this.memory = memory;
  }

  @Override
  public GroupQueryService askedBy(String token, ReplyMemory memory) {
    return new GroupQueryService(endpoint, metadataCache, token, memory);
  }

  @Override
  public CompletableFuture<Answer.Connected> connected(String a, String b, Freshness freshness) {
    return sight(List.of(a, b), freshness).thenApply(seen -> connected(a, b, seen));
  }

  @Override
  public CompletableFuture<Answer.Group> group(String entity, Freshness freshness) {
    return lookup(List.of(entity), freshness)
        .thenApply(
            found -> {
              Answer.Entity only = found.entities().getFirst();
              return new Answer.Group(
                  found.watermark(),
                  found.stale(),
                  found.mutes(),
                  only.group(),
                  only.size(),
                  only.group() == null ? List.of(entity) : List.of());
            });
  }

  @Override
  public CompletableFuture<Answer.Lookup> lookup(List<String> entities, Freshness freshness) {
    return sight(entities, freshness).thenApply(seen -> lookup(entities, seen));
  }

  /** Like {@link #lookup}, with all that is needed to read the links at the same watermark. */
  public CompletableFuture<QuerySnapshot> snapshot(List<String> entities, Freshness freshness) {
    return sight(entities, freshness)
        .thenApply(
            seen -> {
              ReadView at = seen.readView();
              return new QuerySnapshot(
                  at.watermark(),
                  at.stale(),
                  at.mutes(),
                  at.metadataVersion(),
                  at.positions(),
                  lookup(entities, seen).entities());
            });
  }

  @Override
  public CompletableFuture<Answer.Summary> summary(Freshness freshness) {
    return sight(List.of(), freshness).thenApply(GroupQueryService::summary);
  }

  @Override
  public CompletableFuture<Answer.Members> members(
      String entity, int limit, @Nullable String cursor, Freshness freshness) {
    return page(entity, limit, false, cursor, freshness)
        .thenApply(
            page ->
                new Answer.Members(
                    page.watermark(),
                    page.stale(),
                    page.mutes(),
                    page.group(),
                    page.size(),
                    page.members(),
                    page.next(),
                    page.group() == null ? List.of(entity) : List.of()));
  }

  @Override
  public CompletableFuture<Answer.Tree> tree(
      String entity, int limit, @Nullable String cursor, Freshness freshness) {
    return page(entity, limit, true, cursor, freshness);
  }

  @Override
  public CompletableFuture<Answer.Chain> path(String a, String b, int limit, Freshness freshness) {
    return retry(
        left ->
            ask(List.of(a, b), freshness, left)
                .thenCompose(
                    seen ->
                        new PathFinder(queryContext(seen), limit)
                            .find(a, b, seen.entityLookups())));
  }

  @Override
  public CompletableFuture<Answer.Histogram> histogram(Freshness freshness) {
    return retry(left -> askShape(freshness, left).thenApply(GroupQueryService::histogram));
  }

  @Override
  public CompletableFuture<Answer.Groups> largestGroups(int limit, Freshness freshness) {
    return retry(
        left -> {
          BooleanSupplier hasTime = searchTime(left);
          return askShape(freshness, left)
              .thenCompose(
                  seen ->
                      new LargestGroupsQuery(
                              queryContext(seen), shape(seen).histogram(), limit, hasTime)
                          .find());
        });
  }

  @Override
  public CompletableFuture<Answer.Groups> smallGroups(
      long maxSize, int limit, @Nullable String cursor, Freshness freshness) {
    return retry(
        left -> {
          BooleanSupplier hasTime = searchTime(left);
          return (cursor == null ? askShape(freshness, left) : askForRing(left))
              .thenCompose(
                  seen -> {
                    var pages = new SmallGroupsQuery(queryContext(seen), maxSize, limit, hasTime);
                    return cursor == null
                        ? pages.first(shape(seen).histogram())
                        : pages.next(cursor, freshness);
                  });
        });
  }

  private CompletableFuture<Answer.Tree> page(
      String entity, int limit, boolean withLinks, @Nullable String cursor, Freshness freshness) {
    return retry(
        left ->
            (cursor == null ? ask(List.of(entity), freshness, left) : askForRing(left))
                .thenCompose(
                    seen -> {
                      var pages =
                          new GroupMemberLister(queryContext(seen), entity, limit, withLinks);
                      return cursor == null
                          ? pages.first(seen.entityLookups().getFirst())
                          : pages.next(cursor, freshness);
                    }));
  }

  /** Those of the names whose entity lookups found nothing, each once. */
  static List<String> unknown(List<String> names, List<EntityLookup> entityLookups) {
    return IntStream.range(0, names.size())
        .filter(i -> !entityLookups.get(i).isKnown())
        .mapToObj(names::get)
        .distinct()
        .toList();
  }

  private static Answer.Connected connected(String a, String b, LookupResponse seen) {
    ReadView at = seen.readView();
    boolean connected = seen.entityLookups().get(0).isConnectedTo(seen.entityLookups().get(1));
    return new Answer.Connected(
        at.watermark(),
        at.stale(),
        at.mutes(),
        connected,
        unknown(List.of(a, b), seen.entityLookups()));
  }

  private static Answer.Lookup lookup(List<String> entities, LookupResponse seen) {
    List<Answer.Entity> found =
        IntStream.range(0, entities.size())
            .mapToObj(i -> entity(entities.get(i), seen.entityLookups().get(i)))
            .toList();
    ReadView at = seen.readView();
    return new Answer.Lookup(at.watermark(), at.stale(), at.mutes(), found);
  }

  private static Answer.Entity entity(String name, EntityLookup seen) {
    return new Answer.Entity(name, seen.isKnown() ? seen.label().text() : null, seen.size());
  }

  private static Answer.Summary summary(LookupResponse seen) {
    ReadView at = seen.readView();
    return new Answer.Summary(
        at.watermark(),
        at.stale(),
        at.mutes(),
        seen.links(),
        seen.entities(),
        seen.groups(),
        seen.largest());
  }

  private static Answer.Histogram histogram(LookupResponse seen) {
    long[] groups = shape(seen).histogram().groups();
    List<Answer.Bucket> buckets =
        IntStream.rangeClosed(0, GroupSizeHistogram.bucket(seen.largest()))
            .mapToObj(
                i ->
                    new Answer.Bucket(
                        GroupSizeHistogram.minSize(i), GroupSizeHistogram.maxSize(i), groups[i]))
            .toList();
    ReadView at = seen.readView();
    return new Answer.Histogram(at.watermark(), at.stale(), at.mutes(), buckets);
  }

  private static Shape shape(LookupResponse seen) {
    return requireNonNull(seen.shape());
  }

  private BooleanSupplier searchTime(long leftMillis) {
    long untilMillis = endpoint.loop().nowMillis() + leftMillis - NAMING_MILLIS;
    return () -> endpoint.loop().nowMillis() < untilMillis;
  }

  /** Answers the questions that need only one pass through the ring. */
  private CompletableFuture<LookupResponse> sight(List<String> entities, Freshness freshness) {
    return retry(left -> ask(entities, freshness, left));
  }

  /** A later page needs only to know which ring serves now. */
  private CompletableFuture<LookupResponse> askForRing(long leftMillis) {
    return ask(List.of(), new Freshness(true, 0), leftMillis);
  }

  private CompletableFuture<LookupResponse> askShape(Freshness freshness, long leftMillis) {
    return endpoint.call(
        metadataCache.metadata().serving().head(),
        new LookupRequest(List.of(), true, freshness, leftMillis - MARGIN_MILLIS, token),
        leftMillis);
  }

  private CompletableFuture<LookupResponse> ask(
      List<String> entities, Freshness freshness, long leftMillis) {
    ClusterMetadata metadata = metadataCache.metadata();
    var fingerprints = new NameHasher(metadata.key());
    List<EntityLookup> entityLookups =
        entities.stream().map(fingerprints::of).map(EntityLookup::of).toList();
    return endpoint.call(
        metadata.serving().head(),
        new LookupRequest(entityLookups, false, freshness, leftMillis - MARGIN_MILLIS, token),
        leftMillis);
  }

  /**
   * The evidence is where the metadata says, so this node must know a version as new as the
   * answer's.
   */
  private StageAndShardReader queryContext(LookupResponse seen) {
    ReadView at = seen.readView();
    return new StageAndShardReader(
        endpoint,
        metadataCache.atLeast(at.metadataVersion()),
        metadataCache.ready(),
        at,
        new StageClient(endpoint, metadataCache, at.ringEpoch()),
        memory);
  }

  /** Starts over whenever the ring changes under a question, until time is up. */
  private <T> CompletableFuture<T> retry(Function<Long, CompletableFuture<T>> attempt) {
    return retry(attempt, endpoint.loop().nowMillis() + TIMEOUT_MILLIS);
  }

  private <T> CompletableFuture<T> retry(
      Function<Long, CompletableFuture<T>> attempt, long deadlineMillis) {
    EventLoop loop = endpoint.loop();
    return loop.submitReadOnly(() -> attempt.apply(deadlineMillis - loop.nowMillis()))
        .exceptionallyCompose(
            failure ->
                RpcException.cause(failure) instanceof RpcException
                        && deadlineMillis - loop.nowMillis() > 2 * MARGIN_MILLIS
                    ? loop.pause(RETRY_MILLIS).thenCompose(_ -> retry(attempt, deadlineMillis))
                    : failedFuture(failure));
  }
}
