package io.ringstream.api;

/**
 * The revision of a subject, such as one hold. A change that states it is refused if another change
 * to that subject has been accepted since.
 *
 * @param etag as in the header {@code ETag}, with its quotes
 */
public record Revision(String etag) {
  /** The parameter that makes the GET of a subject reply with this record alone. */
  public static final String ONLY_PARAMETER = "revision_only";

  /** The header in which a change states the revision that its client has read. */
  public static final String IF_MATCH_HEADER = "If-Match";

  /** The header that is the same in all tries of one change, so that they do not conflict. */
  public static final String KEY_HEADER = "Idempotency-Key";
}
