package io.ringstream.platform.rpc;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A handler's failure, in a form that can be sent to the caller. */
public record ErrorResponse(
    @Nullable Code code, RpcException.Kind kind, int askInstead, String why) {
  private static final Logger LOG = LoggerFactory.getLogger(ErrorResponse.class);

  public static ErrorResponse of(Throwable thrown) {
    Throwable cause = RpcException.cause(thrown);
    String why = String.valueOf(cause.getMessage());
    if (cause instanceof Refusal refusal) {
      return new ErrorResponse(
          refusal.code(), RpcException.Kind.DECLINED, RpcException.NOBODY, why);
    }
    if (cause instanceof RpcException peer) {
      return new ErrorResponse(null, peer.kind(), peer.askInstead(), why);
    }
    LOG.error("A request from a peer failed", cause);
    return new ErrorResponse(
        null, RpcException.Kind.UNKNOWN, RpcException.NOBODY, cause.toString());
  }

  public RuntimeException toException() {
    return code != null ? new Refusal(code, why) : new RpcException(kind, askInstead, why);
  }
}
