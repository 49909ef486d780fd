package io.ringstream.format;

/** One record is bad. It is an outcome and no bug, so it has no stack trace. */
final class Unreadable extends Exception {
  private static final long serialVersionUID = 1;

  Unreadable(String detail) {
    super(detail, null, false, false);
  }

  String detail() {
    return String.valueOf(getMessage());
  }
}
