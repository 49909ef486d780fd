package io.ringstream.shard.store;

/** This replica does not hold a position, or not yet. Another replica may. */
public final class MissingLinksException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MissingLinksException(long position) {
    super("This replica lacks position " + position, null, false, false);
  }
}
