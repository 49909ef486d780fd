package io.ringstream.gateway;

import java.util.HashMap;
import java.util.Map;

/**
 * Shares a fixed amount among senders that are not known in advance.
 *
 * <p>A sender may hold at most twice what it leaves free. So floods settle at about equal shares,
 * and something is always left for whoever holds little. This is the dynamic threshold of
 * shared-memory switches (Choudhury and Hahne, 1998). While the others hold next to nothing, the
 * factor is eight, so that a lone sender gets eight ninths.
 */
final class FairShare {
  private static final int HELD_PER_FREE = 2;
  private static final int HELD_PER_FREE_ALONE = 8;
  private static final int NEGLIGIBLE_SHARE = 16;

  private final long capacity;
  private final Map<String, Long> held = new HashMap<>();
  private long free;

  FairShare(long capacity) {
    this.capacity = capacity;
    this.free = capacity;
  }

  boolean allows(String sender, long more) {
    long own = held.getOrDefault(sender, 0L);
    boolean alone = used() - own <= capacity / NEGLIGIBLE_SHARE;
    return own + more <= (alone ? HELD_PER_FREE_ALONE : HELD_PER_FREE) * (free - more);
  }

  /** Whether a sender could have this much if it were alone. */
  boolean everAllows(long amount) {
    return amount <= HELD_PER_FREE_ALONE * (capacity - amount);
  }

  /** A negative {@code change} gives back. A sender that holds nothing is forgotten. */
  void add(String sender, long change) {
    free -= change;
    if (held.merge(sender, change, Long::sum) == 0) {
      held.remove(sender);
    }
  }

  long used() {
    return capacity - free;
  }
}
