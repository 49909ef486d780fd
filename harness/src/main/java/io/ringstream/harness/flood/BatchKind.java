package io.ringstream.harness.flood;

import java.util.List;

/** What a batch of {@link Sites} holds. */
enum BatchKind {
  /** Ordinary traffic of the oldest week. It also joins its site to three others. */
  FIRST_WEEK(100),
  /** Ordinary traffic of the next week. It also joins its site to one of those three. */
  SECOND_WEEK(100),
  /** Ordinary traffic of the week after that. */
  THIRD_WEEK(100),
  ORDINARY(100),
  SCAN(900),
  /** One new name for every site. */
  MIXED(Sites.SITES);

  /** Those that can be cut, oldest first. */
  static final List<BatchKind> WEEKS = List.of(FIRST_WEEK, SECOND_WEEK, THIRD_WEEK);

  private final int newNames;

  BatchKind(int newNames) {
    this.newNames = newNames;
  }

  int newNames() {
    return newNames;
  }

  /** Whether it has a link to a name that several sites share. */
  boolean joinsSites() {
    return isWithinWeeks(2);
  }

  boolean isWithinWeeks(int oldestWeeks) {
    return WEEKS.subList(0, oldestWeeks).contains(this);
  }
}
