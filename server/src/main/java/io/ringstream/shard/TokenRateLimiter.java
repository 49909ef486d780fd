package io.ringstream.shard;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.plan.Plan;
import io.ringstream.shard.ShardMessages.Save;
import java.util.HashMap;
import java.util.Map;

/**
 * Holds each token to its rate at one shard's leader, with a token bucket.
 *
 * <p>A client may use any number of gateways, but every link passes one shard's leader, and batches
 * are spread evenly over the shards. So each shard allows an equal part of the rate, and the sum
 * holds with no messages between nodes. A bucket may be overdrawn by one batch, or a batch larger
 * than the bucket could never pass.
 */
final class TokenRateLimiter {
  /** A token that has been quiet may send this many seconds of its rate at once. */
  private static final long BURST_SECONDS = 10;

  /** One for each token in the plan at most. */
  private final Map<String, Bucket> buckets = new HashMap<>();

  private record Bucket(double links, long atMillis) {}

  /** Charges the piece to its token, or throws the refusal of its batch. */
  void admit(Save save, Plan plan, long nowMillis) {
    String token = save.sender().token();
    Long rate =
        plan.keyring().named(token).map(known -> known.limits().linksPerSecond()).orElse(null);
    if (rate == null) {
      return;
    }
    double perSecond = (double) rate / plan.shards().size();
    double links = perSecond * BURST_SECONDS;
    Bucket last = buckets.get(token);
    if (last == null) {
      buckets.keySet().removeIf(name -> plan.keyring().named(name).isEmpty());
    } else {
      links = Math.min(links, last.links() + perSecond * (nowMillis - last.atMillis()) / 1_000);
    }
    if (links < 0 && save.piece().index() == 0) {
      throw new Refusal(
          Code.RATE_LIMITED,
          "The token %s may send %d links a second. Nothing was saved: send the batch again later."
              .formatted(token, rate));
    }
    buckets.put(token, new Bucket(links - save.piece().links(), nowMillis));
  }
}
