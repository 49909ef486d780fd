package io.ringstream.node;

import io.ringstream.api.Freshness;
import io.ringstream.forest.EntityLookup;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.model.Label;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.ring.protocol.RingMessages.LookUpInGeneration;
import io.ringstream.ring.protocol.RingMessages.LookupRequest;
import io.ringstream.watch.GroupLookup;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Looks up watched names at the head of a ring, as questions are looked up. */
record WatchedNameLookup(LoopRpc endpoint, MetadataCache metadataCache) implements GroupLookup {
  private static final long TIMEOUT_MILLIS = 4_000;

  /** The head gives up sooner than the caller, so that no label waits there for nobody. */
  private static final long HEAD_TIMEOUT_MILLIS = 3_600;

  @Override
  public CompletableFuture<Groups> find(long generation, List<Label> entities) {
    List<EntityLookup> entityLookups = entities.stream().map(EntityLookup::of).toList();
    var ask =
        new LookUpInGeneration(
            generation,
            new LookupRequest(entityLookups, false, Freshness.FRESH, HEAD_TIMEOUT_MILLIS));
    return endpoint
        .loop()
        .submit(() -> endpoint.call(headOf(generation), ask, TIMEOUT_MILLIS))
        .thenApply(seen -> new Groups(seen.readView().watermark(), seen.entityLookups()));
  }

  private int headOf(long generation) {
    return metadataCache
        .metadata()
        .generation(generation)
        .filter(ForestGeneration::isLaidOut)
        .orElseThrow(() -> RpcException.declined("that generation has no ring"))
        .head();
  }
}
