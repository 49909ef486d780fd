package io.ringstream.ingest.format.field;

/** One record is bad. It is an outcome and no bug, so it has no stack trace. */
public final class BadRecordException extends Exception {
  private static final long serialVersionUID = 1;

  public BadRecordException(String detail) {
    super(detail, null, false, false);
  }

  public String detail() {
    return String.valueOf(getMessage());
  }
}
