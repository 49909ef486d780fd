package io.ringstream.metadata;

/** Why a generation's groups cannot be trusted, so that another is built from the links. */
public enum ForestFlaw {
  /**
   * Its ring has run at the third feature level, at which a takeover could make groups wrong
   * without a sign. It answers until its replacement has caught up.
   */
  OF_EARLIER_RELEASE,

  /** It only holds the place of a forest that contradicted itself, and was given up at once. */
  CONTRADICTED_ITSELF
}
