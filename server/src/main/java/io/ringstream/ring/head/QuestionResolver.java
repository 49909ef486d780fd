package io.ringstream.ring.head;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.forest.EntityLookup;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds what a forest knows of a question's entities before they enter the ring. */
interface QuestionResolver {
  /** Resolves entities through the first {@code retired} stages. */
  CompletableFuture<List<EntityLookup>> resolve(List<EntityLookup> entities, int retired);

  /**
   * Whether that result may miss an entity which links have brought since, and which the ring would
   * not find either.
   */
  default boolean mayMiss(List<EntityLookup> entities, List<EntityLookup> resolved) {
    return false;
  }

  /** Looks again for the entities that were not found, as of a watermark that has been fed. */
  default CompletableFuture<List<EntityLookup>> resolveMissing(
      List<EntityLookup> entities, List<EntityLookup> resolved, int retired, long watermark) {
    return completedFuture(resolved);
  }
}
