package io.ringstream.cli.terminal;

/** Ends a command with one plain sentence that says what to do. */
public final class Failure extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Failure(String sentence) {
    super(sentence, null, false, false);
  }
}
