package io.ringstream.ring.head;

import io.ringstream.directory.EntityResolver;
import io.ringstream.directory.LabelLookupClient;
import io.ringstream.forest.EntityLookup;
import io.ringstream.home.Attempt;
import io.ringstream.home.HomeClient;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.model.Label;
import io.ringstream.ring.protocol.RingContext;
import io.ringstream.ring.protocol.RingMessages.ResolveNames;
import io.ringstream.ring.protocol.RingMessages.ResolvedNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Asks the homes for the first sets of names, and follows those through the retired stages. */
public record HomeNameResolver(HomeClient homes, ForestGeneration generation, EntityResolver sets)
    implements NameResolver {
  private static final long AWAIT_MILLIS = 10;
  private static final int AWAIT_TRIES = 100;

  /** Makes this node do that work for any {@link QuestionDelegator}. */
  public static void serve(RingContext context) {
    var resolvers = new HashMap<RingEpochId, HomeNameResolver>();
    context
        .metadataCache()
        .watch(
            context.loop(),
            metadata ->
                resolvers
                    .keySet()
                    .removeIf(epoch -> metadata.forests().generation(epoch).isEmpty()));
    Function<ForestGeneration, NameResolver> resolverOf =
        generation ->
            resolvers.computeIfAbsent(generation.ringEpochId(), _ -> of(context, generation));
    context
        .endpoint()
        .serve(
            ResolveNames.class,
            ask ->
                awaitGeneration(context, ask, AWAIT_TRIES)
                    .thenApply(resolverOf)
                    .thenCompose(
                        it ->
                            it.resolve(
                                ask.names(),
                                new Look(
                                    ask.retired(), ask.watermark(), ask.heldFor(), ask.attempt())))
                    .thenApply(ResolvedNames::new));
  }

  /** A request can overtake the metadata. */
  private static CompletableFuture<ForestGeneration> awaitGeneration(
      RingContext context, ResolveNames ask, int tries) {
    Optional<ForestGeneration> known =
        context
            .metadataCache()
            .metadata()
            .forests()
            .generation(ask.ringEpoch())
            .filter(generation -> generation.directory().retired() >= ask.retired());
    return known.isPresent() || tries == 0
        ? CompletableFuture.completedFuture(known.orElseThrow(PendingQueries::notServing))
        : context
            .loop()
            .pause(AWAIT_MILLIS)
            .thenCompose(_ -> awaitGeneration(context, ask, tries - 1));
  }

  private static HomeNameResolver of(RingContext context, ForestGeneration generation) {
    var directory = new LabelLookupClient(context.endpoint(), context.metadataCache(), true);
    return new HomeNameResolver(
        new HomeClient(context.endpoint()),
        generation,
        new EntityResolver(directory, generation.id()));
  }

  @Override
  public CompletableFuture<List<EntityLookup>> resolve(List<EntityLookup> names, Look look) {
    List<Label> labels = names.stream().map(EntityLookup::label).toList();
    return homes
        .lookUpNames(
            generation, Label.flatten(labels), 0, look.watermark(), look.heldFor(), look.attempt())
        .thenCompose(
            records -> {
              int[] found = IntStream.range(0, names.size()).filter(records::isFound).toArray();
              List<EntityLookup> firstSets =
                  IntStream.of(found)
                      .mapToObj(
                          i -> EntityLookup.ofFirstSet(records.record(i, labels.get(i)).set()))
                      .toList();
              return sets.resolve(firstSets, look.retired(), Attempt.outOf(look.attempt()))
                  .thenApply(roots -> replaced(names, found, roots));
            });
  }

  static List<EntityLookup> replaced(
      List<EntityLookup> lookups, int[] places, List<EntityLookup> replacements) {
    var all = new ArrayList<>(lookups);
    for (int i = 0; i < places.length; i++) {
      all.set(places[i], replacements.get(i));
    }
    return all;
  }
}
