package io.ringstream.metadata;

/**
 * A member that is up but lags behind its peers. It keeps its replicas and its votes, but it should
 * lead no group, host no stage, and serve no read that another node can serve.
 */
public record SlowNode(int node, Cause cause) {
  /** The network delay that a node reports while it can call the others, and none can call it. */
  public static final int UNREACHABLE_MILLIS = 60_000;

  /** From this network delay on, a node can do no work in time, and loses it without patience. */
  public static final int CHOKED_MILLIS = 1_000;

  /** The resource in which the node lags. */
  public enum Cause {
    CPU,
    DISK,
    NETWORK
  }
}
