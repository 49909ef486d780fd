package io.ringstream.predicate.compile;

/** Why a part of a predicate is refused, from code that does not know where that part stands. */
final class UnsupportedExpression extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnsupportedExpression(String reason) {
    super(reason, null, false, false);
  }

  String reason() {
    return String.valueOf(getMessage());
  }
}
