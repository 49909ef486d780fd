package io.ringstream.question;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.forest.Census;
import io.ringstream.forest.Fingerprints;
import io.ringstream.forest.Sighting;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Loop;
import io.ringstream.net.PeerFailure;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Plan;
import io.ringstream.ring.RingMessages.Ask;
import io.ringstream.ring.RingMessages.Shape;
import io.ringstream.ring.RingMessages.Sighted;
import io.ringstream.ring.RingMessages.Vantage;
import io.ringstream.service.Cluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers questions. Any thread may call. */
public final class Inquiry implements Cluster.Questions {
  private static final long PATIENCE_MILLIS = 4_000;
  private static final long RETRY_MILLIS = 30;

  /** The head gives up this much sooner than the asker, so that its reason gets back. */
  private static final long MARGIN_MILLIS = 400;

  /** A search for groups ends this long before time is up, to put names to what it has found. */
  private static final long NAMING_MILLIS = 1_200;

  private final Endpoint endpoint;
  private final Briefing briefing;

  public Inquiry(Endpoint endpoint, Briefing briefing) {
    this.endpoint = endpoint;
    this.briefing = briefing;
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
  public CompletableFuture<Snapshot> snapshot(List<String> entities, Freshness freshness) {
    return sight(entities, freshness)
        .thenApply(
            seen -> {
              Vantage at = seen.vantage();
              return new Snapshot(
                  at.watermark(),
                  at.stale(),
                  at.mutes(),
                  at.planVersion(),
                  at.positions(),
                  lookup(entities, seen).entities());
            });
  }

  @Override
  public CompletableFuture<Answer.Summary> summary(Freshness freshness) {
    return sight(List.of(), freshness).thenApply(Inquiry::summary);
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
    return insist(
        left ->
            ask(List.of(a, b), freshness, left)
                .thenCompose(
                    seen -> new PathFinder(witnesses(seen), limit).find(a, b, seen.sightings())));
  }

  @Override
  public CompletableFuture<Answer.Histogram> histogram(Freshness freshness) {
    return insist(left -> askShape(freshness, left).thenApply(Inquiry::histogram));
  }

  @Override
  public CompletableFuture<Answer.Groups> largestGroups(int limit, Freshness freshness) {
    return insist(
        left -> {
          BooleanSupplier hasTime = searchTime(left);
          return askShape(freshness, left)
              .thenCompose(
                  seen ->
                      new LargestGroups(witnesses(seen), shape(seen).census(), limit, hasTime)
                          .find());
        });
  }

  @Override
  public CompletableFuture<Answer.Groups> smallGroups(
      long maxSize, int limit, @Nullable String cursor, Freshness freshness) {
    return insist(
        left -> {
          BooleanSupplier hasTime = searchTime(left);
          return (cursor == null ? askShape(freshness, left) : askForRing(left))
              .thenCompose(
                  seen -> {
                    var pages = new SmallGroups(witnesses(seen), maxSize, limit, hasTime);
                    return cursor == null
                        ? pages.first(shape(seen).census())
                        : pages.next(cursor, freshness);
                  });
        });
  }

  private CompletableFuture<Answer.Tree> page(
      String entity, int limit, boolean withLinks, @Nullable String cursor, Freshness freshness) {
    return insist(
        left ->
            (cursor == null ? ask(List.of(entity), freshness, left) : askForRing(left))
                .thenCompose(
                    seen -> {
                      var pages = new MemberPages(witnesses(seen), entity, limit, withLinks);
                      return cursor == null
                          ? pages.first(seen.sightings().getFirst())
                          : pages.next(cursor, freshness);
                    }));
  }

  /** Those of the names whose sightings found nothing, each once. */
  static List<String> unknown(List<String> names, List<Sighting> sightings) {
    return IntStream.range(0, names.size())
        .filter(i -> !sightings.get(i).isKnown())
        .mapToObj(names::get)
        .distinct()
        .toList();
  }

  private static Answer.Connected connected(String a, String b, Sighted seen) {
    Vantage at = seen.vantage();
    boolean connected = seen.sightings().get(0).isConnectedTo(seen.sightings().get(1));
    return new Answer.Connected(
        at.watermark(),
        at.stale(),
        at.mutes(),
        connected,
        unknown(List.of(a, b), seen.sightings()));
  }

  private static Answer.Lookup lookup(List<String> entities, Sighted seen) {
    List<Answer.Entity> found =
        IntStream.range(0, entities.size())
            .mapToObj(i -> entity(entities.get(i), seen.sightings().get(i)))
            .toList();
    Vantage at = seen.vantage();
    return new Answer.Lookup(at.watermark(), at.stale(), at.mutes(), found);
  }

  private static Answer.Entity entity(String name, Sighting seen) {
    return new Answer.Entity(name, seen.isKnown() ? seen.label().text() : null, seen.size());
  }

  private static Answer.Summary summary(Sighted seen) {
    Vantage at = seen.vantage();
    return new Answer.Summary(
        at.watermark(),
        at.stale(),
        at.mutes(),
        seen.links(),
        seen.entities(),
        seen.groups(),
        seen.largest());
  }

  private static Answer.Histogram histogram(Sighted seen) {
    long[] groups = shape(seen).census().groups();
    List<Answer.Bucket> buckets =
        IntStream.rangeClosed(0, Census.bucket(seen.largest()))
            .mapToObj(i -> new Answer.Bucket(Census.minSize(i), Census.maxSize(i), groups[i]))
            .toList();
    Vantage at = seen.vantage();
    return new Answer.Histogram(at.watermark(), at.stale(), at.mutes(), buckets);
  }

  private static Shape shape(Sighted seen) {
    return requireNonNull(seen.shape());
  }

  private BooleanSupplier searchTime(long leftMillis) {
    long untilMillis = endpoint.loop().nowMillis() + leftMillis - NAMING_MILLIS;
    return () -> endpoint.loop().nowMillis() < untilMillis;
  }

  /** For the questions that one ride round the ring answers. */
  private CompletableFuture<Sighted> sight(List<String> entities, Freshness freshness) {
    return insist(left -> ask(entities, freshness, left));
  }

  /** A later page needs only to know which ring serves now. */
  private CompletableFuture<Sighted> askForRing(long leftMillis) {
    return ask(List.of(), new Freshness(true, 0), leftMillis);
  }

  private CompletableFuture<Sighted> askShape(Freshness freshness, long leftMillis) {
    return endpoint.call(
        briefing.plan().serving().head(),
        new Ask(List.of(), true, freshness, leftMillis - MARGIN_MILLIS),
        leftMillis);
  }

  private CompletableFuture<Sighted> ask(
      List<String> entities, Freshness freshness, long leftMillis) {
    Plan plan = briefing.plan();
    var fingerprints = new Fingerprints(plan.key());
    List<Sighting> sightings = entities.stream().map(fingerprints::of).map(Sighting::of).toList();
    return endpoint.call(
        plan.serving().head(),
        new Ask(sightings, false, freshness, leftMillis - MARGIN_MILLIS),
        leftMillis);
  }

  /** The evidence is where the plan says, so this node must know one as new as the answer's. */
  private Witnesses witnesses(Sighted seen) {
    Vantage at = seen.vantage();
    return new Witnesses(
        endpoint,
        briefing.atLeast(at.planVersion()),
        briefing.ready(),
        at,
        new StageClient(endpoint, briefing, at.layout()));
  }

  /** Starts over whenever the ring changes under a question, until time is up. */
  private <T> CompletableFuture<T> insist(Function<Long, CompletableFuture<T>> attempt) {
    return insist(attempt, endpoint.loop().nowMillis() + PATIENCE_MILLIS);
  }

  private <T> CompletableFuture<T> insist(
      Function<Long, CompletableFuture<T>> attempt, long deadlineMillis) {
    Loop loop = endpoint.loop();
    return loop.submitReadOnly(() -> attempt.apply(deadlineMillis - loop.nowMillis()))
        .exceptionallyCompose(
            failure ->
                PeerFailure.cause(failure) instanceof PeerFailure
                        && deadlineMillis - loop.nowMillis() > 2 * MARGIN_MILLIS
                    ? loop.pause(RETRY_MILLIS).thenCompose(_ -> insist(attempt, deadlineMillis))
                    : failedFuture(failure));
  }
}
