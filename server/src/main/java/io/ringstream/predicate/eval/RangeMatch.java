package io.ringstream.predicate.eval;

/** Which of some links a predicate is true of, as far as can be told without reading them. */
public enum RangeMatch {
  NONE,
  /** Any number of the links may match, so they must be read. */
  SOME,
  ALL;

  static RangeMatch of(boolean truth) {
    return truth ? ALL : NONE;
  }

  RangeMatch not() {
    return this == SOME ? SOME : of(this == NONE);
  }

  RangeMatch and(RangeMatch other) {
    return compareTo(other) <= 0 ? this : other;
  }

  RangeMatch or(RangeMatch other) {
    return compareTo(other) >= 0 ? this : other;
  }

  RangeMatch xor(RangeMatch other) {
    return this == SOME || other == SOME ? SOME : of(this != other);
  }

  RangeMatch choose(RangeMatch then, RangeMatch otherwise) {
    return switch (this) {
      case ALL -> then;
      case NONE -> otherwise;
      case SOME -> then == otherwise ? then : SOME;
    };
  }
}
