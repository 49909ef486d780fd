package io.ringstream.platform.fair;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Shares a fixed amount among senders that are not known in advance.
 *
 * <p>A token may hold at most twice what it leaves free, and a client at most twice what its token
 * could still take. So floods settle at about equal shares, and something is always left for
 * whoever holds little. This is the dynamic threshold of shared-memory switches (Choudhury and
 * Hahne, 1998), applied twice. While the others hold next to nothing the factors are larger, so
 * that a lone sender gets seven eighths.
 */
public final class FairShareLimiter {
  private static final int HELD_PER_FREE = 2;
  private static final int LONE_CLIENT_PER_FREE = 8;
  private static final int LONE_TOKEN_PER_FREE = 64;
  private static final int NEGLIGIBLE_CLIENT_SHARE = 16;
  private static final int NEGLIGIBLE_TOKEN_SHARE = 64;

  private final long capacity;
  private final Map<String, Long> byToken = new HashMap<>();
  private final Map<ClientKey, Long> byClient = new HashMap<>();
  private long free;

  /**
   * A token that was refused while it held next to nothing. No other counts as alone after that,
   * until all is free.
   */
  private @Nullable String crowdedOut;

  public FairShareLimiter(long capacity) {
    this.capacity = capacity;
    this.free = capacity;
  }

  public boolean allows(ClientKey sender, long more) {
    String token = sender.token();
    long ofToken = byToken.getOrDefault(token, 0L);
    long own = byClient.getOrDefault(sender, 0L);
    long negligible = capacity / NEGLIGIBLE_TOKEN_SHARE;
    boolean tokenAlone =
        used() - ofToken <= negligible && (crowdedOut == null || crowdedOut.equals(token));
    boolean clientAlone = ofToken - own <= capacity / NEGLIGIBLE_CLIENT_SHARE;
    long spare =
        free - more - (ofToken + more) / (tokenAlone ? LONE_TOKEN_PER_FREE : HELD_PER_FREE);
    boolean allowed = own + more <= (clientAlone ? LONE_CLIENT_PER_FREE : HELD_PER_FREE) * spare;
    if (!allowed && ofToken <= negligible && used() - ofToken > negligible) {
      crowdedOut = token;
    }
    return allowed;
  }

  /** Whether a sender could have this much if it were alone. */
  public boolean everAllows(long amount) {
    return amount <= LONE_CLIENT_PER_FREE * (capacity - amount - amount / LONE_TOKEN_PER_FREE);
  }

  /** A negative {@code change} gives back. A sender that holds nothing is forgotten. */
  public void add(ClientKey sender, long change) {
    free -= change;
    add(byToken, sender.token(), change);
    add(byClient, sender, change);
    if (used() == 0) {
      crowdedOut = null;
    }
  }

  public long used() {
    return capacity - free;
  }

  private static <K> void add(Map<K, Long> held, K holder, long change) {
    if (held.merge(holder, change, Long::sum) == 0) {
      held.remove(holder);
    }
  }
}
