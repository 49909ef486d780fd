package io.ringstream.api;

/** Every way in which a request can be refused, with its HTTP status. The names are stable. */
public enum Code {
  UNAUTHENTICATED(401),
  FORBIDDEN(403),
  NOT_FOUND(404),
  METHOD_NOT_ALLOWED(405),

  /** That sequence is known, with another body. */
  SEQUENCE_REUSED(409),
  SEQUENCE_TOO_OLD(409),
  /** That id is taken by another order, or the order is past changing. */
  CONFLICT(409),
  CURSOR_EXPIRED(409),
  /** The subject was changed after the revision in {@code If-Match}. */
  PRECONDITION_FAILED(412),
  TOO_LARGE(413),
  INVALID_LINK(422),
  INVALID_PREDICATE(422),
  INVALID_REQUEST(422),
  BACKPRESSURE(429),
  /** The body did not arrive in time, by the sender's fault or the node's. Nothing was saved. */
  REQUEST_TIMEOUT(429),
  DISK_FULL(429),
  TOO_MANY_PRODUCERS(429),
  /** The token has exceeded its own rate. */
  RATE_LIMITED(429),
  /** No sure answer now: an election, a partition or a node that is starting. */
  UNAVAILABLE(503),
  /** The ring has not reached the watermark that the question needs. */
  RING_BEHIND(503);

  private final int status;

  Code(int status) {
    this.status = status;
  }

  public int status() {
    return status;
  }

  /** Whether the same request may succeed later. */
  public boolean isTemporary() {
    return status == 429 || status == 503;
  }
}
