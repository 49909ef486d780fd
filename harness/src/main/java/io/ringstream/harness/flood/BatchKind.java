package io.ringstream.harness.flood;

/** What a batch of {@link Sites} holds. */
enum BatchKind {
  /** Ordinary traffic of the oldest week. It also joins its site to three others. */
  FIRST_WEEK(100),
  /** Ordinary traffic of the next week. It also joins its site to one of those three. */
  SECOND_WEEK(100),
  ORDINARY(100),
  SCAN(900),
  /** One new name for every site. */
  MIXED(Sites.SITES);

  private final int newNames;

  BatchKind(int newNames) {
    this.newNames = newNames;
  }

  int newNames() {
    return newNames;
  }

  /** Whether it has a link to a name that several sites share. */
  boolean joinsSites() {
    return isWithinWeeks(Sites.WEEKS_TO_CUT);
  }

  boolean isWithinWeeks(int oldestWeeks) {
    return this == FIRST_WEEK || (this == SECOND_WEEK && oldestWeeks > 1);
  }
}
