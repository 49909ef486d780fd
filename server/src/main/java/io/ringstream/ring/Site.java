package io.ringstream.ring;

import io.ringstream.control.ControlClient;
import io.ringstream.directory.ForestFolders;
import io.ringstream.metrics.Counters;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Loop;
import io.ringstream.net.Request;
import io.ringstream.plan.Briefing;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** What the parts of the ring on one node share. */
record Site(
    Endpoint endpoint,
    Loop upkeep,
    Briefing briefing,
    ControlClient control,
    Counters counters,
    ForestFolders folders,
    int stageCapacity) {
  private static final long PATIENCE_MILLIS = 2_000;
  private static final long RETRY_MILLIS = 100;

  Loop loop() {
    return endpoint.loop();
  }

  /** Puts a request to control until it is answered, or no longer {@code wanted}. */
  <R> void insist(Request<R> request, BooleanSupplier wanted, Consumer<R> answered) {
    if (wanted.getAsBoolean()) {
      loop()
          .when(
              control.call(request, PATIENCE_MILLIS),
              answered,
              _ -> loop().after(RETRY_MILLIS, () -> insist(request, wanted, answered)));
    }
  }
}
