package io.ringstream.harness.history;

import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Tag;
import io.ringstream.harness.workload.Workload;
import java.util.random.RandomGenerator;

/**
 * Which links a question about the links considers, and how far it goes.
 *
 * @param maxDegree {@link Integer#MAX_VALUE} for none
 */
public record LinkScope(Where where, boolean muted, int hops, int maxDegree) {
  public static final LinkScope ALL = new LinkScope(Where.ANY, false, 2, Integer.MAX_VALUE);

  /** The predicates that are asked with. */
  public enum Where {
    ANY,
    RECENT,
    NOT_OVER_VPN,
    /** Taggings add this tag, so the answer depends on which of them are in effect. */
    NOT_HELD;

    public Rule rule() {
      return switch (this) {
        case ANY -> new Rule("", (_, _, _) -> true);
        case RECENT -> Rule.before(Workload.day(1)).negate();
        case NOT_OVER_VPN -> Rule.tagged(Tag.VPN).negate();
        case NOT_HELD -> Rule.unheld();
      };
    }
  }

  public static LinkScope random(RandomGenerator random) {
    return new LinkScope(
        random.nextBoolean() ? Where.ANY : Where.values()[random.nextInt(Where.values().length)],
        random.nextInt(4) == 0,
        random.nextInt(1, 4),
        random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(1, 20));
  }
}
