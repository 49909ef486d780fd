package io.ringstream.predicate;

/** Which of some links a predicate is true of, as far as can be told without reading them. */
public enum Verdict {
  NONE,
  /** Perhaps none and perhaps all: the links must be read. */
  SOME,
  ALL;

  static Verdict of(boolean truth) {
    return truth ? ALL : NONE;
  }

  Verdict not() {
    return this == SOME ? SOME : of(this == NONE);
  }

  Verdict and(Verdict other) {
    return compareTo(other) <= 0 ? this : other;
  }

  Verdict or(Verdict other) {
    return compareTo(other) >= 0 ? this : other;
  }

  Verdict xor(Verdict other) {
    return this == SOME || other == SOME ? SOME : of(this != other);
  }

  Verdict choose(Verdict then, Verdict otherwise) {
    return switch (this) {
      case ALL -> then;
      case NONE -> otherwise;
      case SOME -> then == otherwise ? then : SOME;
    };
  }
}
