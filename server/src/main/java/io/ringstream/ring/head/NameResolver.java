package io.ringstream.ring.head;

import io.ringstream.forest.EntityLookup;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds the sets of names in a forest that has homes. */
interface NameResolver {
  /**
   * Goes through the first {@code retired} stages. A name that is unknown at that watermark comes
   * back unchanged.
   */
  CompletableFuture<List<EntityLookup>> resolve(
      List<EntityLookup> names, int retired, long watermark);
}
