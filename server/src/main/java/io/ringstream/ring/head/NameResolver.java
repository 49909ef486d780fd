package io.ringstream.ring.head;

import io.ringstream.forest.EntityLookup;
import io.ringstream.home.Attempt;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds the sets of names in a forest that has homes. */
interface NameResolver {
  /**
   * How to look.
   *
   * @param retired it goes through this many stages
   * @param watermark a name that is unknown there comes back unchanged
   * @param heldFor the round that is to reach that watermark, or 0 if the homes need not wait
   * @param attempt the latest that has begun
   */
  record Look(int retired, long watermark, long heldFor, @Nullable Attempt attempt) {}

  CompletableFuture<List<EntityLookup>> resolve(List<EntityLookup> names, Look look);
}
