package io.ringstream.forest;

/** Two things that a forest says cannot both be true, so some of its groups are wrong. */
public final class ForestContradiction extends IllegalStateException {
  private static final long serialVersionUID = 1;

  private ForestContradiction(String what) {
    super(what);
  }

  static void unless(boolean isConsistent, String what) {
    if (!isConsistent) {
      throw new ForestContradiction(what);
    }
  }
}
