package io.ringstream.platform.config;

/**
 * A failure at start-up that the operator must fix. The message is one sentence that says what to
 * do.
 */
public final class StartupException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public StartupException(String sentence) {
    super(sentence);
  }
}
