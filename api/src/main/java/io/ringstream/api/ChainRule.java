package io.ringstream.api;

/**
 * Which chains of links a path or a reach may follow.
 *
 * @param directed each link is followed from its {@code src} to its {@code dst}
 * @param timeOrdered no link is earlier than the one before it
 */
public record ChainRule(boolean directed, boolean timeOrdered) {
  public static final ChainRule ANY = new ChainRule(false, false);
}
