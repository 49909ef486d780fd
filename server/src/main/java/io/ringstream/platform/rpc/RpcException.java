package io.ringstream.platform.rpc;

import java.util.concurrent.CompletionException;

/** A request to another node failed. This is expected, so the exception has no stack trace. */
public final class RpcException extends RuntimeException {
  private static final long serialVersionUID = 1;
  public static final int NOBODY = -1;

  /** What the caller may conclude. */
  public enum Kind {
    /** The request had no effect: it was never sent, or the node would not take it. */
    DECLINED,
    /** The request may or may not have had its effect. */
    UNKNOWN
  }

  private final Kind kind;
  private final int askInstead;

  public RpcException(Kind kind, int askInstead, String why) {
    super(why, null, false, false);
    this.kind = kind;
    this.askInstead = askInstead;
  }

  public static RpcException declined(String why) {
    return new RpcException(Kind.DECLINED, NOBODY, why);
  }

  public static RpcException unknown(String why) {
    return new RpcException(Kind.UNKNOWN, NOBODY, why);
  }

  public static RpcException notLeader(int leader) {
    return new RpcException(Kind.DECLINED, leader, "not the leader");
  }

  /** What a future failed with, without the wrapping that its stages add. */
  public static Throwable cause(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  public Kind kind() {
    return kind;
  }

  /** The node that the one asked believes to be the leader, or {@link #NOBODY}. */
  public int askInstead() {
    return askInstead;
  }
}
