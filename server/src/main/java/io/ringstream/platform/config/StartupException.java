package io.ringstream.platform.config;

/**
 * Something the operator must put right. The message is one plain sentence that says what to do.
 */
public final class StartupException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public StartupException(String sentence) {
    super(sentence);
  }
}
