package io.ringstream.home;

import io.ringstream.platform.rpc.RpcException;

/** A node for which others waited, and how long after all the rest it came. */
public record Straggler(int node, long lateMillis) {
  public static final Straggler NONE = new Straggler(RpcException.NOBODY, 0);

  /** A relay is not to blame for a node that it had to wait for. */
  Straggler behind(Straggler awaited) {
    return awaited.lateMillis > lateMillis / 2 ? new Straggler(awaited.node, lateMillis) : this;
  }

  public Straggler orLater(Straggler other) {
    return other.lateMillis > lateMillis || node == RpcException.NOBODY ? other : this;
  }
}
