package io.ringstream.gateway.admission;

import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.fair.FairShareLimiter;

/**
 * Memory for batches that were refused before, and find the gateway full again. Without it, chance
 * would decide which of them reach the queue. Any retry may use its first half. The rest is for
 * those that have waited longer than its holders have on average.
 */
final class RetryReserve {
  private final FairShareLimiter memory;
  private final long openBytes;
  private long holders;
  private long sumOfFirstTriesMillis;

  RetryReserve(long bytes) {
    this.memory = new FairShareLimiter(bytes);
    this.openBytes = bytes / 2;
  }

  boolean admits(ClientKey sender, long firstTryMillis, long bytes) {
    return (memory.used() < openBytes || firstTryMillis * holders < sumOfFirstTriesMillis)
        && allowsMore(sender, bytes);
  }

  boolean allowsMore(ClientKey sender, long bytes) {
    return memory.allows(sender, bytes);
  }

  void resize(ClientKey sender, long firstTryMillis, long fromBytes, long toBytes) {
    int joined = Long.signum(toBytes) - Long.signum(fromBytes);
    holders += joined;
    sumOfFirstTriesMillis += joined * firstTryMillis;
    memory.add(sender, toBytes - fromBytes);
  }

  long used() {
    return memory.used();
  }
}
