package io.ringstream.platform.rpc;

import java.util.OptionalInt;

/** A message to another node, whose reply is an {@code R}. Both are records of plain data. */
public interface RpcRequest<R> {
  /** Bulk requests have a connection of their own, so that they never hold up a heartbeat. */
  default boolean bulk() {
    return false;
  }

  /** A third node that is paused may pass a request on at any later time. */
  default boolean mayRelay() {
    return true;
  }

  /**
   * For a request that cannot be repeated, and whose loss is costly: see {@link ResumableCalls}.
   */
  default boolean resumable() {
    return false;
  }

  /** For a request by which a removed node learns of its removal, the node that it speaks for. */
  default OptionalInt askingNode() {
    return OptionalInt.empty();
  }

  /** The reply that says nothing but "received". */
  record Done() {
    public static final Done DONE = new Done();
  }
}
