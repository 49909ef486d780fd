package io.ringstream.node;

import io.ringstream.api.Freshness;
import io.ringstream.forest.EntityLookup;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.model.Label;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.ring.protocol.RingMessages.LookupRequest;
import io.ringstream.watch.GroupLookup;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Looks up watched names as any other client of the serving ring would. */
record WatchedNameLookup(LoopRpc endpoint, MetadataCache metadataCache) implements GroupLookup {
  private static final long TIMEOUT_MILLIS = 4_000;

  /** The head gives up sooner than the caller, so that no label waits there for nobody. */
  private static final long HEAD_TIMEOUT_MILLIS = 3_600;

  @Override
  public CompletableFuture<Groups> find(List<Label> entities) {
    List<EntityLookup> entityLookups = entities.stream().map(EntityLookup::of).toList();
    var ask = new LookupRequest(entityLookups, false, new Freshness(false, 0), HEAD_TIMEOUT_MILLIS);
    return endpoint
        .loop()
        .submit(() -> endpoint.call(metadataCache.metadata().serving().head(), ask, TIMEOUT_MILLIS))
        .thenApply(
            seen ->
                new Groups(
                    seen.readView().ringEpoch().generation(),
                    seen.readView().watermark(),
                    seen.entityLookups()));
  }
}
