package io.ringstream.harness.oracle;

import io.ringstream.api.Holds;
import io.ringstream.harness.history.History.HoldChange;
import io.ringstream.harness.workload.Rule;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which holds were in force when. A hold has no watermark, so the client must not change one while
 * it places a cut; it may while a cut runs.
 */
final class HoldTimeline {
  private final List<HoldChange> changes;
  private final Set<String> cancelled;

  HoldTimeline(List<HoldChange> changes, Verdict verdict) {
    this.changes =
        changes.stream().sorted(Comparator.comparingLong(HoldTimeline::sentNanos)).toList();
    this.cancelled =
        changes.stream()
            .flatMap(change -> cancelledBy(change, verdict))
            .collect(Collectors.toSet());
  }

  /** The holds of a cut that was first sent at that time. */
  List<Rule> inForceAt(long nanos) {
    var inForce = new HashMap<String, Rule>();
    for (HoldChange change : changes) {
      if (receivedNanos(change) < nanos) {
        inForce.compute(change.id(), (_, _) -> change.keep());
      }
    }
    return List.copyOf(inForce.values());
  }

  /** Whether a reply to setting a hold lists that cut. */
  boolean cancelled(String cut) {
    return cancelled.contains(cut);
  }

  /** Whether a hold was set after the one time and before the other. */
  boolean wasSetBetween(long fromNanos, long toNanos) {
    return changes.stream()
        .anyMatch(
            change ->
                change.keep() != null
                    && sentNanos(change) > fromNanos
                    && receivedNanos(change) < toNanos);
  }

  private static Stream<String> cancelledBy(HoldChange change, Verdict verdict) {
    var replies = new Replies(verdict);
    return change.exchanges().stream()
        .flatMap(exchange -> replies.read(exchange, Holds.class, change.id(), false).stream())
        .flatMap(reply -> reply.cancelled().stream());
  }

  private static long sentNanos(HoldChange change) {
    return change.exchanges().getFirst().sentNanos();
  }

  private static long receivedNanos(HoldChange change) {
    return change.exchanges().getLast().receivedNanos();
  }
}
