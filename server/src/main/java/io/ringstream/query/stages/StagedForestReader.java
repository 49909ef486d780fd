package io.ringstream.query.stages;

import static java.util.Objects.requireNonNull;

import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.forest.EntityLookup;
import io.ringstream.forest.GroupSizeHistogram;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.model.NameHasher;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.query.groups.ForestReader;
import io.ringstream.query.groups.QuerySnapshot;
import io.ringstream.ring.protocol.RingMessages.LookupRequest;
import io.ringstream.ring.protocol.RingMessages.LookupResponse;
import io.ringstream.ring.protocol.RingMessages.ReadView;
import io.ringstream.ring.protocol.RingMessages.Shape;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Asks the head of a forest's ring, and then reads the stages that its answer points to. */
public record StagedForestReader(LoopRpc endpoint, MetadataCache metadataCache, Head head)
    implements ForestReader {
  /** The head gives up this much sooner than the asker, so that its reason gets back. */
  private static final long MARGIN_MILLIS = 400;

  /** A search for groups ends this long before time is up, to put names to what it has found. */
  private static final long NAMING_MILLIS = 1_200;

  /** The way to the head of the generation that it reads. */
  public interface Head {
    /** {@code request} takes the time that is left when it is sent. */
    CompletableFuture<LookupResponse> ask(
        Attempt attempt, boolean allowsStale, int names, LongFunction<LookupRequest> request);
  }

  @Override
  public CompletableFuture<QuerySnapshot> resolve(List<String> names, Attempt attempt) {
    return ask(names, attempt).thenApply(seen -> snapshotOf(names, seen));
  }

  @Override
  public CompletableFuture<Answer.Summary> summary(Attempt attempt) {
    return ask(List.of(), attempt).thenApply(StagedForestReader::summaryOf);
  }

  @Override
  public CompletableFuture<Answer.Tree> members(
      String entity, int limit, boolean withLinks, @Nullable String cursor, Attempt attempt) {
    long untilMillis = endpoint.loop().nowMillis() + attempt.timeoutMillis();
    return (cursor == null ? ask(List.of(entity), attempt) : askForRing(attempt))
        .thenCompose(
            seen -> {
              var pages =
                  new GroupMemberLister(
                      queryContext(seen, attempt), entity, limit, withLinks, untilMillis);
              return cursor == null
                  ? pages.first(seen.entityLookups().getFirst())
                  : pages.next(cursor, attempt.freshness());
            });
  }

  @Override
  public CompletableFuture<TreePath> path(String a, String b, int limit, Attempt attempt) {
    return ask(List.of(a, b), attempt)
        .thenCompose(
            seen ->
                new PathFinder(queryContext(seen, attempt), limit)
                    .find(a, b, seen.entityLookups())
                    .thenApply(chain -> new TreePath(chain, snapshotOf(List.of(a, b), seen))));
  }

  @Override
  public CompletableFuture<Answer.Histogram> histogram(Attempt attempt) {
    return askShape(attempt).thenApply(StagedForestReader::histogramOf);
  }

  @Override
  public CompletableFuture<Answer.Groups> largestGroups(long minSize, int limit, Attempt attempt) {
    BooleanSupplier hasTime = searchTime(attempt.timeoutMillis());
    return askShape(attempt)
        .thenCompose(
            seen ->
                new LargestGroupsQuery(
                        queryContext(seen, attempt),
                        shape(seen).histogram(),
                        minSize,
                        limit,
                        hasTime)
                    .find());
  }

  @Override
  public CompletableFuture<Answer.Groups> smallGroups(
      long maxSize, int limit, @Nullable String cursor, Attempt attempt) {
    BooleanSupplier hasTime = searchTime(attempt.timeoutMillis());
    return (cursor == null ? askShape(attempt) : askForRing(attempt))
        .thenCompose(
            seen -> {
              var pages =
                  new SmallGroupsQuery(queryContext(seen, attempt), maxSize, limit, hasTime);
              return cursor == null
                  ? pages.first(shape(seen).histogram())
                  : pages.next(cursor, attempt.freshness());
            });
  }

  /** Those of the names whose entity lookups found nothing, each once. */
  static List<String> unknown(List<String> names, List<EntityLookup> entityLookups) {
    return IntStream.range(0, names.size())
        .filter(i -> !entityLookups.get(i).isKnown())
        .mapToObj(names::get)
        .distinct()
        .toList();
  }

  private static QuerySnapshot snapshotOf(List<String> names, LookupResponse seen) {
    ReadView at = seen.readView();
    return new QuerySnapshot(
        at.watermark(),
        at.stale(),
        at.mutes(),
        at.metadataVersion(),
        at.positions(),
        IntStream.range(0, names.size())
            .mapToObj(i -> entity(names.get(i), seen.entityLookups().get(i)))
            .toList());
  }

  private static Answer.Entity entity(String name, EntityLookup seen) {
    return new Answer.Entity(name, seen.isKnown() ? seen.id().text() : null, seen.size());
  }

  private static Answer.Summary summaryOf(LookupResponse seen) {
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

  private static Answer.Histogram histogramOf(LookupResponse seen) {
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

  private CompletableFuture<LookupResponse> ask(List<String> names, Attempt attempt) {
    return askHead(names, false, attempt.freshness(), attempt);
  }

  /** A later page needs only to know which ring serves now. */
  private CompletableFuture<LookupResponse> askForRing(Attempt attempt) {
    return askHead(List.of(), false, new Freshness(true, 0), attempt);
  }

  private CompletableFuture<LookupResponse> askShape(Attempt attempt) {
    return askHead(List.of(), true, attempt.freshness(), attempt);
  }

  private CompletableFuture<LookupResponse> askHead(
      List<String> names, boolean wantsShape, Freshness freshness, Attempt attempt) {
    ClusterMetadata metadata = metadataCache.metadata();
    var fingerprints = new NameHasher(metadata.key());
    List<EntityLookup> entityLookups =
        names.stream().map(fingerprints::of).map(EntityLookup::of).toList();
    LongFunction<LookupRequest> request =
        leftMillis ->
            new LookupRequest(
                entityLookups,
                wantsShape,
                freshness,
                leftMillis - MARGIN_MILLIS,
                attempt.asker().token());
    return head.ask(attempt, freshness.allowStale(), names.size(), request)
        .thenApply(
            seen -> {
              Optional.ofNullable(seen.timeline()).ifPresent(attempt.timed());
              return seen;
            });
  }

  /**
   * The evidence is where the metadata says, so this node must know a version as new as the
   * answer's.
   */
  private StageAndShardReader queryContext(LookupResponse seen, Attempt attempt) {
    ReadView at = seen.readView();
    return new StageAndShardReader(
        endpoint,
        metadataCache.atLeast(at.metadataVersion()),
        metadataCache.readiness(),
        at,
        new StageClient(endpoint, metadataCache, at.ringEpoch()),
        attempt.memory());
  }
}
