package io.ringstream.node;

import io.ringstream.api.Freshness;
import io.ringstream.forest.Label;
import io.ringstream.forest.Sighting;
import io.ringstream.net.Endpoint;
import io.ringstream.plan.Briefing;
import io.ringstream.ring.RingMessages.Ask;
import io.ringstream.watch.GroupLookup;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Looks up watched names as any other client of the serving ring would. */
record RingGroupLookup(Endpoint endpoint, Briefing briefing) implements GroupLookup {
  private static final long TIMEOUT_MILLIS = 4_000;

  /** The head gives up sooner than the caller, so that no label waits there for nobody. */
  private static final long HEAD_TIMEOUT_MILLIS = 3_600;

  @Override
  public CompletableFuture<Groups> find(List<Label> entities) {
    List<Sighting> sightings = entities.stream().map(Sighting::of).toList();
    var ask = new Ask(sightings, false, new Freshness(false, 0), HEAD_TIMEOUT_MILLIS);
    return endpoint
        .loop()
        .submit(() -> endpoint.call(briefing.plan().serving().head(), ask, TIMEOUT_MILLIS))
        .thenApply(
            seen ->
                new Groups(
                    seen.vantage().layout().generation(),
                    seen.vantage().watermark(),
                    seen.sightings()));
  }
}
