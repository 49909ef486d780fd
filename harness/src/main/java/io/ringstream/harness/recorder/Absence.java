package io.ringstream.harness.recorder;

/** A node that was set aside: from its last reply to its next, or to now if there has been none. */
public record Absence(int node, long fromNanos, long toNanos) {

  public long nanos() {
    return toNanos - fromNanos;
  }
}
