package io.ringstream.ingest.format.field;

/**
 * One record cannot be parsed. This is an expected outcome, so the exception has no stack trace.
 */
public final class BadRecordException extends Exception {
  private static final long serialVersionUID = 1;

  public BadRecordException(String detail) {
    super(detail, null, false, false);
  }

  public String detail() {
    return String.valueOf(getMessage());
  }
}
