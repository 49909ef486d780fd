package io.ringstream.service;

import io.ringstream.platform.metrics.ServerTiming;

/**
 * Where a question's time went at the head of its ring.
 *
 * @param millis for each {@link Phase}, in their order
 * @param lastNode the node for which the question's round waited last; negative if there is none
 */
public record QuestionTimeline(int[] millis, int lastNode) {
  /** The first five follow each other. The rest divide the whole of the question's own round. */
  public enum Phase {
    /** Reading the newest watermark from the controller. */
    READ,
    /** Waiting for earlier rounds to end, and for its own to begin. */
    EARLIER,
    /** What was then left of the round that reached its watermark. */
    ROUND,
    /** What was then left of finding its names' sets. */
    LOOKUP,
    STAGES,
    /** Handing out the windows, reading their links, and bringing their bundles back. */
    FEED,
    CLAIM,
    BIND,
    RESOLVE
  }

  @SuppressWarnings("EnumOrdinal") // Every answer carries this, and names would double its size.
  public int millis(Phase phase) {
    return millis[phase.ordinal()];
  }

  /** The value of a {@code Server-Timing} header, for a reply that took that long in all. */
  public String serverTiming(long totalMillis) {
    var header = new ServerTiming(totalMillis);
    for (Phase phase : Phase.values()) {
      header.add(phase, millis(phase));
      if (phase == Phase.ROUND && lastNode >= 0) {
        header.describe("node " + lastNode);
      }
    }
    return header.toString();
  }
}
