package io.ringstream.node;

import com.google.common.collect.Lists;
import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.forest.EntityLookup;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.model.Label;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.query.groups.ForestReader;
import io.ringstream.query.stages.StageClient;
import io.ringstream.query.stages.StagedForestReader;
import io.ringstream.ring.protocol.RingMessages.LookUpInGeneration;
import io.ringstream.ring.protocol.RingMessages.LookupRequest;
import io.ringstream.ring.protocol.RingMessages.LookupResponse;
import io.ringstream.service.ReplyMemory;
import io.ringstream.watch.GroupLookup;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** Looks up watched names at the head of a ring, and in its stages or at their homes. */
record WatchedNameLookup(LoopRpc endpoint, MetadataCache metadataCache) implements GroupLookup {
  /** Far longer than a client's deadline, so that a ring that lags still raises alerts. */
  private static final long TIMEOUT_MILLIS = 16_000;

  /** The head gives up sooner than the caller, so that no label waits there for nobody. */
  private static final long HEAD_TIMEOUT_MILLIS = 15_000;

  private static final int LABELS_PER_SEARCH = 25_000;

  @Override
  public CompletableFuture<Groups> find(long generation, List<Label> entities) {
    return askHead(generation, entities)
        .thenApply(seen -> new Groups(seen.readView().watermark(), seen.entityLookups()));
  }

  @Override
  public CompletableFuture<Answer.Groups> largest(long generation, long minSize, int limit) {
    var forest =
        new StagedForestReader(
            endpoint,
            metadataCache,
            (_, _, _, request) ->
                endpoint.call(
                    headOf(generation),
                    new LookUpInGeneration(generation, request.apply(TIMEOUT_MILLIS)),
                    TIMEOUT_MILLIS));
    var attempt =
        new ForestReader.Attempt(
            Freshness.FRESH,
            new ClientKey(LookupRequest.NO_TOKEN, ""),
            ReplyMemory.unlimited(),
            _ -> {},
            TIMEOUT_MILLIS);
    return endpoint.loop().submitReadOnly(() -> forest.largestGroups(minSize, limit, attempt));
  }

  /**
   * An empty question first proves that the stages hold every link up to a fresh watermark. Within
   * a ring epoch a stage only grows, so whatever they lack afterwards was no entity then.
   */
  @Override
  public CompletableFuture<Sightings> search(
      long generation, List<Label> names, SearchedStages earlier) {
    return askHead(generation, List.of()).thenCompose(fresh -> searchStages(fresh, names, earlier));
  }

  private CompletableFuture<Sightings> searchStages(
      LookupResponse fresh, List<Label> names, SearchedStages earlier) {
    RingEpochId ringEpoch = fresh.readView().ringEpoch();
    var stages = new StageClient(endpoint, metadataCache, ringEpoch);
    int fromStage = earlier.nextIn(ringEpoch.ringEpoch());
    var searches = new ArrayList<CompletableFuture<IntPredicate>>();
    for (List<Label> some : Lists.partition(names, LABELS_PER_SEARCH)) {
      searches.add(stages.hasMet(Label.flatten(some), fromStage));
    }
    return Futures.all(searches)
        .thenApply(
            results -> {
              var found = new BitSet();
              for (int i = 0; i < names.size(); i++) {
                found.set(i, results.get(i / LABELS_PER_SEARCH).test(i % LABELS_PER_SEARCH));
              }
              // The last stage may still be the builder.
              var searched = new SearchedStages(ringEpoch.ringEpoch(), fresh.endStage() - 1);
              return new Sightings(fresh.readView().watermark(), found, searched);
            });
  }

  private CompletableFuture<LookupResponse> askHead(long generation, List<Label> entities) {
    List<EntityLookup> entityLookups = entities.stream().map(EntityLookup::of).toList();
    var ask =
        new LookUpInGeneration(
            generation,
            new LookupRequest(entityLookups, false, Freshness.FRESH, HEAD_TIMEOUT_MILLIS));
    return endpoint.loop().submit(() -> endpoint.call(headOf(generation), ask, TIMEOUT_MILLIS));
  }

  private int headOf(long generation) {
    return metadataCache
        .metadata()
        .forests()
        .generation(generation)
        .filter(ForestGeneration::isLaidOut)
        .orElseThrow(() -> RpcException.declined("that generation has no ring"))
        .head();
  }
}
