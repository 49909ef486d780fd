package io.ringstream.home;

import io.ringstream.forest.NameLookupResults;
import io.ringstream.home.HomeMessages.LookUpAtHome;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.platform.loop.LoopRpc;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Looks names up at their homes, in memory and on disk. It runs on its endpoint's loop. */
public record HomeClient(LoopRpc endpoint) {
  private static final long TIMEOUT_MILLIS = 3_000;

  /** A request gets time for every name to need a read from a cold disk. */
  private static final int NAMES_PER_MILLI = 4;

  /**
   * Leaves out the names of unretired eras that came after that watermark. See {@link
   * LookUpAtHome}.
   *
   * @param fingerprints two longs each
   */
  public CompletableFuture<NameLookupResults> lookUpNames(
      ForestGeneration generation,
      long[] fingerprints,
      int fromEra,
      long watermark,
      long heldFor,
      @Nullable Attempt attempt) {
    var router = new HomeRouter(HomeRoutes.of(attempt, generation));
    var found = new NameLookupResults(fingerprints.length / 2);
    int[][] byHome =
        router.byHome(fingerprints, IntStream.range(0, fingerprints.length / 2).toArray());
    var replies = new ArrayList<CompletableFuture<Void>>();
    for (int home = 0; home < byHome.length; home++) {
      int[] places = byHome[home];
      if (places.length > 0) {
        long[] some = HomeRouter.select(fingerprints, places);
        var request =
            new LookUpAtHome(
                generation.ringEpochId(),
                some,
                fromEra,
                watermark,
                heldFor,
                Attempt.forHomes(attempt));
        replies.add(
            endpoint
                .call(router.node(home), request, TIMEOUT_MILLIS + places.length / NAMES_PER_MILLI)
                .thenAccept(reply -> found.merge(reply.records(), places)));
      }
    }
    return CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new)).thenApply(_ -> found);
  }
}
