package io.ringstream.ring.head;

import io.ringstream.platform.rpc.RpcException;

/**
 * Finds a home that holds up round after round, as one with little bandwidth does although its
 * probes look healthy. It measures how long a home answers after all others, so a cluster that is
 * evenly overloaded blames nobody.
 */
final class SlowHomeDetector {
  private static final long LATE_MILLIS = 400;
  private static final int MIN_ROUNDS = 2;
  private static final long MIN_TOTAL_MILLIS = 3_000;

  private int latestInRound = RpcException.NOBODY;
  private long roundLateMillis;
  private int suspect = RpcException.NOBODY;
  private int rounds;
  private long totalMillis;

  void windowEnded(int lastHome, long lateMillis) {
    if (lateMillis >= Math.max(LATE_MILLIS, roundLateMillis)) {
      latestInRound = lastHome;
      roundLateMillis = lateMillis;
    }
  }

  void roundEnded() {
    if (latestInRound != suspect) {
      suspect = latestInRound;
      rounds = 0;
      totalMillis = 0;
    }
    rounds = Math.min(MIN_ROUNDS, rounds + 1);
    totalMillis += roundLateMillis;
    latestInRound = RpcException.NOBODY;
    roundLateMillis = 0;
  }

  int slowHome() {
    return rounds == MIN_ROUNDS && totalMillis >= MIN_TOTAL_MILLIS ? suspect : RpcException.NOBODY;
  }
}
