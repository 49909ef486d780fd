package io.ringstream.model;

import java.util.Arrays;

/**
 * Where a batch's time went until its acknowledgement. The batch passes from thread to thread, and
 * only the one that has it writes here.
 */
public final class BatchTimeline {
  private static final Phase[] PHASES = Phase.values();

  private final int[] millis = new int[PHASES.length];

  /** They add up to the whole. */
  public enum Phase {
    /** From its first byte to its last. */
    UPLOAD,
    /** The rest of its time at the gateway: mostly waiting for the parser, and being parsed. */
    PARSE,
    /** Waiting for other batches to share its messages. */
    BEAT,
    /** The way to its shard's leader and back, with any tries that failed. */
    NETWORK,
    /** Waiting there for credit, and for the next log entry. */
    QUEUE,
    /** Until two replicas had synced that entry. */
    LOG,
    /** Until the third had too, and the leader's last report had its reply. */
    REPLICAS,
    /** Until the controller had given it a watermark. */
    CONTROLLER
  }

  @SuppressWarnings("EnumOrdinal") // The array never leaves this object.
  public int millis(Phase phase) {
    return millis[phase.ordinal()];
  }

  @SuppressWarnings("EnumOrdinal")
  public void set(Phase phase, long phaseMillis) {
    millis[phase.ordinal()] = Math.clamp(phaseMillis, 0, Integer.MAX_VALUE);
  }

  /** Gives that phase what the phases so far leave of {@code totalMillis}. */
  public void setToRest(Phase phase, long totalMillis) {
    set(phase, totalMillis - Arrays.stream(millis).sum() + millis(phase));
  }
}
