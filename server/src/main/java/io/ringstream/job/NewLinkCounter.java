package io.ringstream.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.controller.protocol.ControllerMessages.ReadResponse;
import io.ringstream.controller.protocol.ControllerMessages.Usage;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Goes on counting from where a count of all links ends, so that a flood need not wait for the next
 * one. It reads each new link once. One {@link #countOn} must end before the next begins.
 */
final class NewLinkCounter {
  private final AgingPlanner planner;
  private final Protections protections;
  private final LinkCounter counter;
  private final SenderCensus census = new SenderCensus();

  private volatile long[] positions;
  private volatile long watermark;
  private volatile List<String> wellOver = List.of();

  NewLinkCounter(
      AgingPlanner planner, Protections protections, LinkCounter counter, ReadResponse from) {
    this.planner = planner;
    this.protections = protections;
    this.counter = counter;
    this.positions = from.positions();
    this.watermark = from.watermark();
  }

  /** The senders whose new links alone are well over their quota. */
  List<String> wellOver() {
    return wellOver;
  }

  /** It stops once the first of these links may have passed the retention. */
  CompletableFuture<?> countOn(Usage usage, long nowMillis) {
    long ageMillis = nowMillis - planner.now().toEpochMilli();
    if (usage.watermark() <= watermark || ageMillis >= planner.aging().minAgeSeconds() * 1_000) {
      return completedFuture(null);
    }
    return counter
        .readPresent()
        .thenCompose(
            present ->
                counter
                    .countBySender(planner, protections, positions, present, _ -> {})
                    .thenAccept(
                        more -> {
                          census.addAll(more);
                          positions = present.positions();
                          watermark = present.watermark();
                          wellOver = planner.wellOver(census);
                        }));
  }
}
