package io.ringstream.directory;

import io.ringstream.directory.DirectoryMessages.Pages;
import io.ringstream.directory.DirectoryMessages.ReadPages;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Holds back a request for a file of an era, if this node is about to have it. Otherwise every
 * replica would ask again and again, and keep the builder from writing what they all wait for.
 */
record EraFileWait(
    LoopRpc endpoint,
    MetadataCache metadataCache,
    Function<ReadPages, CompletableFuture<Pages>> reader) {
  private static final long LOOK_EVERY_MILLIS = 40;
  private static final long MAX_WAIT_MILLIS = EraSpread.MAX_MILLIS + 1_000;

  CompletableFuture<Pages> read(ReadPages request) {
    return readBy(request, endpoint.loop().nowMillis() + MAX_WAIT_MILLIS);
  }

  private CompletableFuture<Pages> readBy(ReadPages request, long deadlineMillis) {
    try {
      return reader.apply(request);
    } catch (RpcException absent) {
      boolean isDue =
          Optional.ofNullable(request.export())
              .flatMap(epoch -> metadataCache.metadata().forests().generation(epoch))
              .filter(generation -> isFirstToHave(generation, request.file()))
              .isPresent();
      if (!isDue || endpoint.loop().nowMillis() >= deadlineMillis) {
        throw absent;
      }
      return endpoint
          .loop()
          .pause(LOOK_EVERY_MILLIS)
          .thenCompose(_ -> readBy(request, deadlineMillis));
    }
  }

  private boolean isFirstToHave(ForestGeneration generation, ForestFileId file) {
    HomeAssignment homes = generation.ring().homes();
    int era = file.from();
    return homes != null
        && era >= generation.directory().retired()
        && generation.ring().has(era)
        && (file.kind() == ForestFileId.Kind.NAMES
            ? homes.keeps(endpoint.self(), file.partition(), era)
            : homes.node(file.partition()) == endpoint.self()
                || generation.ring().assignment(era).host() == endpoint.self());
  }
}
