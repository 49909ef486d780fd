package io.ringstream.net;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Why a handler gave no reply, in a form that crosses the wire. */
public record Failure(@Nullable Code code, PeerFailure.Kind kind, int askInstead, String why) {
  private static final Logger LOG = LoggerFactory.getLogger(Failure.class);

  public static Failure of(Throwable thrown) {
    Throwable cause = PeerFailure.cause(thrown);
    String why = String.valueOf(cause.getMessage());
    if (cause instanceof Refusal refusal) {
      return new Failure(refusal.code(), PeerFailure.Kind.DECLINED, PeerFailure.NOBODY, why);
    }
    if (cause instanceof PeerFailure peer) {
      return new Failure(null, peer.kind(), peer.askInstead(), why);
    }
    LOG.error("A request from a peer failed", cause);
    return new Failure(null, PeerFailure.Kind.UNKNOWN, PeerFailure.NOBODY, cause.toString());
  }

  public RuntimeException toException() {
    return code != null ? new Refusal(code, why) : new PeerFailure(kind, askInstead, why);
  }
}
