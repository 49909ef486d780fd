package io.ringstream.ring.head;

import static java.util.Objects.requireNonNull;

import io.ringstream.directory.EntityResolver;
import io.ringstream.forest.EntityLookup;
import io.ringstream.home.HomeClient;
import io.ringstream.metadata.ForestGeneration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Resolves a question's entities in a forest that has homes. A name that is found belongs to a
 * round that ends before the question can enter the ring. So only a name that was not found needs a
 * second look.
 */
record HomeQuestionResolver(NameResolver names) {
  HomeQuestionResolver(HomeClient homes, ForestGeneration generation, EntityResolver sets) {
    this(
        requireNonNull(generation.ring().homes()).usesGrid()
            ? new QuestionDelegator(homes.endpoint(), generation)
            : new HomeNameResolver(homes, generation, sets));
  }

  /** Whether that result lacks an entity, which links may have brought since. */
  static boolean mayMiss(List<EntityLookup> entities, List<EntityLookup> resolved) {
    return missing(entities, resolved).length > 0;
  }

  /** Looks for the entities that have not been found yet. At first, both lists are the same. */
  CompletableFuture<List<EntityLookup>> resolveMissing(
      List<EntityLookup> entities, List<EntityLookup> resolved, NameResolver.Look look) {
    int[] missing = missing(entities, resolved);
    return names
        .resolve(IntStream.of(missing).mapToObj(entities::get).toList(), look)
        .thenApply(found -> HomeNameResolver.replaced(resolved, missing, found));
  }

  /** The lookup of a name that was found has a size, or the label of another name. */
  private static int[] missing(List<EntityLookup> entities, List<EntityLookup> resolved) {
    return IntStream.range(0, entities.size())
        .filter(i -> resolved.get(i).equals(entities.get(i)))
        .toArray();
  }
}
