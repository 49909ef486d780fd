package io.ringstream.watch;

import io.ringstream.forest.EntityLookup;
import io.ringstream.model.Label;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks a forest for the groups of some entities. This is all that watches need of it. */
public interface GroupLookup {
  /** The groups at one fresh watermark, in the order asked. */
  record Groups(long watermark, List<EntityLookup> groups) {}

  /** The generation may be the serving one, or one that a job is building. */
  CompletableFuture<Groups> find(long generation, List<Label> entities);
}
