package io.ringstream.question;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.forest.Fingerprints;
import io.ringstream.forest.Label;
import io.ringstream.forest.Sighting;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Loop;
import io.ringstream.net.PeerFailure;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Plan;
import io.ringstream.ring.RingMessages.Ask;
import io.ringstream.ring.RingMessages.Sighted;
import io.ringstream.ring.RingMessages.Vantage;
import io.ringstream.service.Cluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers questions. Any thread may call. */
public final class Inquiry implements Cluster.Questions {
  private static final long PATIENCE_MILLIS = 4_000;
  private static final long RETRY_MILLIS = 30;

  /** The head gives up this much sooner than the asker, so that its reason gets back. */
  private static final long MARGIN_MILLIS = 400;

  private final Endpoint endpoint;
  private final Briefing briefing;

  public Inquiry(Endpoint endpoint, Briefing briefing) {
    this.endpoint = endpoint;
    this.briefing = briefing;
  }

  @Override
  public CompletableFuture<Answer.Connected> connected(String a, String b, Freshness freshness) {
    return insist(
        left ->
            ask(List.of(a, b), Sighting::of, freshness, left)
                .thenApply(
                    seen -> {
                      Vantage at = seen.vantage();
                      return new Answer.Connected(
                          at.watermark(),
                          at.stale(),
                          at.mutes(),
                          seen.sightings().get(0).isConnectedTo(seen.sightings().get(1)));
                    }));
  }

  @Override
  public CompletableFuture<Answer.Group> group(String entity, Freshness freshness) {
    return lookup(List.of(entity), freshness)
        .thenApply(
            found -> {
              Answer.Entity only = found.entities().getFirst();
              return new Answer.Group(
                  found.watermark(), found.stale(), found.mutes(), only.group(), only.size());
            });
  }

  @Override
  public CompletableFuture<Answer.Lookup> lookup(List<String> entities, Freshness freshness) {
    return insist(
        left ->
            ask(entities, Sighting::of, freshness, left)
                .thenApply(
                    seen -> {
                      List<Answer.Entity> found =
                          IntStream.range(0, entities.size())
                              .mapToObj(
                                  i -> {
                                    Sighting sighting = seen.sightings().get(i);
                                    return new Answer.Entity(
                                        entities.get(i),
                                        sighting.isKnown() ? sighting.label().text() : null,
                                        sighting.size());
                                  })
                              .toList();
                      return new Answer.Lookup(
                          seen.vantage().watermark(),
                          seen.vantage().stale(),
                          seen.vantage().mutes(),
                          found);
                    }));
  }

  @Override
  public CompletableFuture<Answer.Summary> summary(Freshness freshness) {
    return insist(
        left ->
            ask(List.of(), Sighting::of, freshness, left)
                .thenApply(
                    seen -> {
                      Vantage at = seen.vantage();
                      return new Answer.Summary(
                          at.watermark(),
                          at.stale(),
                          at.mutes(),
                          seen.links(),
                          seen.entities(),
                          seen.groups(),
                          seen.largest());
                    }));
  }

  @Override
  public CompletableFuture<Answer.Members> members(
      String entity, int limit, @Nullable String cursor, Freshness freshness) {
    if (cursor != null) {
      return insist(
          left ->
              ask(List.of(), Sighting::of, new Freshness(true, 0), left)
                  .thenCompose(
                      seen ->
                          witnesses(seen.vantage())
                              .thenCompose(
                                  now -> MemberPages.next(now, entity, cursor, limit, freshness))));
    }
    return insist(
        left ->
            ask(List.of(entity), Sighting::traced, freshness, left)
                .thenCompose(
                    seen ->
                        witnesses(seen.vantage())
                            .thenCompose(
                                at ->
                                    MemberPages.first(
                                        at, entity, seen.sightings().getFirst(), limit))));
  }

  @Override
  public CompletableFuture<Answer.Chain> path(String a, String b, int limit, Freshness freshness) {
    return insist(
        left ->
            ask(List.of(a, b), Sighting::traced, freshness, left)
                .thenCompose(
                    seen ->
                        witnesses(seen.vantage())
                            .thenCompose(
                                at -> new PathFinder(at, limit).find(a, b, seen.sightings()))));
  }

  private CompletableFuture<Sighted> ask(
      List<String> entities, Function<Label, Sighting> kind, Freshness freshness, long leftMillis) {
    Plan plan = briefing.plan();
    var fingerprints = new Fingerprints(plan.key());
    List<Sighting> sightings = entities.stream().map(fingerprints::of).map(kind).toList();
    return endpoint.call(
        plan.serving().head(),
        new Ask(sightings, freshness, leftMillis - MARGIN_MILLIS),
        leftMillis);
  }

  /** The evidence is where the plan says, so this node must know one as new as the answer's. */
  private CompletableFuture<Witnesses> witnesses(Vantage vantage) {
    return completedFuture(
        new Witnesses(
            endpoint, briefing.atLeast(vantage.planVersion()), briefing.ready(), vantage));
  }

  /** Starts over whenever the ring changes under a question, until time is up. */
  private <T> CompletableFuture<T> insist(Function<Long, CompletableFuture<T>> attempt) {
    return insist(attempt, endpoint.loop().nowMillis() + PATIENCE_MILLIS);
  }

  private <T> CompletableFuture<T> insist(
      Function<Long, CompletableFuture<T>> attempt, long deadlineMillis) {
    Loop loop = endpoint.loop();
    return loop.submit(() -> attempt.apply(deadlineMillis - loop.nowMillis()))
        .exceptionallyCompose(
            failure ->
                PeerFailure.cause(failure) instanceof PeerFailure
                        && deadlineMillis - loop.nowMillis() > 2 * MARGIN_MILLIS
                    ? loop.pause(RETRY_MILLIS).thenCompose(_ -> insist(attempt, deadlineMillis))
                    : failedFuture(failure));
  }
}
