package io.ringstream.forest.base;

import io.ringstream.forest.MemberAndPathReader.Hop;
import io.ringstream.model.Label;
import io.ringstream.model.LinkAddress;

/**
 * How a bulk build joined a vertex to the rest of its group. A vertex is a name, and stands for all
 * the names that were hooked on to it in earlier rounds, directly or not.
 *
 * @param link the tree link. Its address has the end that is among the names of the hooked vertex,
 *     and its other end is among those of the target.
 * @param target the vertex that it hooked on to, whose own hook is of a later round, if it has one
 */
public record Hook(Label vertex, int round, long link, Label target) {
  /** The round of a vertex of the core. Its hook only says which row it has there. */
  public static final int CORE_ROUND = 0xffff;

  public int coreRow() {
    return (int) target.low();
  }

  /** Crosses a link, either away from the end that its address has, or toward it. */
  public static Hop hop(long link, boolean away) {
    return new Hop(LinkAddress.linkOf(link), LinkAddress.isDst(link) != away);
  }
}
