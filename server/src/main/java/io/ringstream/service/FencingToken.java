package io.ringstream.service;

/**
 * A change's place in the order of changes. The active controller issues it while the client is
 * still waiting for its reply, so whatever that client asks for next has a higher number.
 *
 * @param subject what the change is about, such as one hold
 * @param term the Raft term of the controller that issued it
 * @param issuedMillis by that controller's monotonic clock
 * @param sentAfterMillis by the same clock: the client sent the request no earlier than this
 */
public record FencingToken(
    String subject, long term, long number, long issuedMillis, long sentAfterMillis) {
  /** For a request that may have been on its way for this long. */
  public FencingToken olderBy(long millis) {
    return new FencingToken(subject, term, number, issuedMillis, issuedMillis - millis);
  }
}
