package io.ringstream.home;

import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Tells when a round has ended at one home: all its planned windows have made their claims there,
 * and have bound what they won. Rounds do not overlap, so all earlier ones have then ended too.
 */
final class RoundEnds {
  private final NavigableMap<Long, CompletableFuture<Done>> awaited = new TreeMap<>();
  private long claiming;
  private int claimedWindows;
  private long claimed;
  private long ended;

  /** Notes that so many more of a round's planned windows have made their claims. */
  void claimed(long round, int windows, int planned) {
    claimedWindows = windows + (round == claiming ? claimedWindows : 0);
    claiming = round;
    claimed = claimedWindows == planned ? round : claimed;
  }

  /** Notes that the home has no unbound name. */
  void allBound() {
    ended = claimed;
    while (!awaited.isEmpty() && awaited.firstKey() <= ended) {
      awaited.pollFirstEntry().getValue().complete(Done.DONE);
    }
  }

  boolean hasEnded(long round) {
    return round <= ended;
  }

  /** All who wait for one round share a future. */
  CompletableFuture<Done> await(long round) {
    return hasEnded(round)
        ? CompletableFuture.completedFuture(Done.DONE)
        : awaited.computeIfAbsent(round, _ -> new CompletableFuture<>());
  }

  /** A round that has left its plan never ends here. */
  void giveUp(long round) {
    CompletableFuture<Done> end = awaited.remove(round);
    if (end != null) {
      end.completeExceptionally(RpcException.declined("that round has yet to end"));
    }
  }
}
