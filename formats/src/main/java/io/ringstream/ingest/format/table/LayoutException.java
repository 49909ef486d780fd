package io.ringstream.ingest.format.table;

/**
 * A table cannot be read from here on without a guess about its layout. The message tells the
 * sender what to state.
 */
public final class LayoutException extends Exception {
  private static final long serialVersionUID = 1;

  public LayoutException(String detail) {
    super(detail, null, false, false);
  }

  public String detail() {
    return String.valueOf(getMessage());
  }
}
