package io.ringstream.config;

/**
 * Something the operator must put right. The message is one plain sentence that says what to do.
 */
public final class StartFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  public StartFailure(String sentence) {
    super(sentence);
  }
}
