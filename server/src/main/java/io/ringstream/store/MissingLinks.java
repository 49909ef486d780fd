package io.ringstream.store;

/** This copy does not hold a position, or not yet. Another copy may. */
public final class MissingLinks extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MissingLinks(long position) {
    super("This copy lacks position " + position, null, false, false);
  }
}
