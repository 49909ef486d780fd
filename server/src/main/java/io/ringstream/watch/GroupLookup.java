package io.ringstream.watch;

import io.ringstream.forest.EntityLookup;
import io.ringstream.model.Label;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks the serving forest for the groups of some entities. This is all that watches need of it. */
public interface GroupLookup {
  /** The groups at one fresh watermark, in the order asked. */
  record Groups(long generation, long watermark, List<EntityLookup> groups) {}

  CompletableFuture<Groups> find(List<Label> entities);
}
