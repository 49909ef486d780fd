package io.ringstream.platform.loop;

import io.ringstream.api.Refusal;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Sends requests to whichever member leads a group, and remembers who that was. One loop uses it.
 */
public final class LeaderClient {
  private static final long PAUSE_MILLIS = 40;
  private static final Set<Integer> NO_EFFECT_STATUSES = Set.of(401, 412, 429);

  private final LoopRpc endpoint;
  private final Supplier<List<Integer>> members;
  private final Set<Search<?>> underWay = new LinkedHashSet<>();
  private int likely = RpcException.NOBODY;
  private int turn;

  public LeaderClient(LoopRpc endpoint, Supplier<List<Integer>> members) {
    this.endpoint = endpoint;
    this.members = members;
  }

  /**
   * The last node that answered or was pointed to, or {@link
   * io.ringstream.platform.rpc.RpcException#NOBODY}.
   */
  public int likely() {
    return likely;
  }

  /** Leaves the tries that wait for another node, if they may be repeated, and tries this one. */
  public void turnTo(int leader) {
    likely = leader;
    turn = Math.max(0, members.get().indexOf(leader));
    List.copyOf(underWay).stream().filter(it -> it.asked != leader).forEach(Search::tryAgain);
  }

  /** Keeps trying for {@code timeoutMillis}. The request must be idempotent. */
  public <R> CompletableFuture<R> call(RpcRequest<R> request, long timeoutMillis) {
    return call((node, millis) -> endpoint.call(node, request, millis), true, timeoutMillis);
  }

  /**
   * Tries {@code attempt} on one node after another. Once a try may have had its effect, it stops,
   * unless the attempt is {@code repeatable}; and from then on no failure claims otherwise.
   */
  public <R> CompletableFuture<R> call(Attempt<R> attempt, boolean repeatable, long timeoutMillis) {
    var search = new Search<>(attempt, repeatable, endpoint.loop().nowMillis() + timeoutMillis);
    search.tryNext();
    return search.result;
  }

  /** One try, on one node. */
  public interface Attempt<R> {
    CompletableFuture<R> on(int node, long timeoutMillis);
  }

  private final class Search<R> {
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private final Attempt<R> attempt;
    private final boolean repeatable;
    private final long deadlineMillis;
    private boolean inDoubt;
    private int tries;
    private int asked;

    /** Only the latest try counts. */
    private int latestTry;

    Search(Attempt<R> attempt, boolean repeatable, long deadlineMillis) {
      this.attempt = attempt;
      this.repeatable = repeatable;
      this.deadlineMillis = deadlineMillis;
    }

    void tryNext() {
      List<Integer> candidates = members.get();
      int node =
          likely != RpcException.NOBODY
              ? likely
              : candidates.get(Math.floorMod(turn++, candidates.size()));
      long leftMillis = Math.max(1, deadlineMillis - endpoint.loop().nowMillis());
      int thisTry = ++latestTry;
      asked = node;
      if (repeatable) {
        underWay.add(this);
      }
      endpoint
          .loop()
          .when(
              attempt.on(node, leftMillis),
              reply -> {
                if (end(thisTry)) {
                  likely = node;
                  result.complete(reply);
                }
              },
              failure -> {
                if (end(thisTry)) {
                  failed(node, failure);
                }
              });
    }

    void tryAgain() {
      inDoubt = true;
      tryNext();
    }

    private boolean end(int someTry) {
      if (someTry == latestTry) {
        underWay.remove(this);
      }
      return someTry == latestTry;
    }

    private void failed(int node, Throwable failure) {
      if (!(failure instanceof RpcException peer)) {
        boolean claimsNoEffect =
            failure instanceof Refusal refusal
                && NO_EFFECT_STATUSES.contains(refusal.code().status());
        result.completeExceptionally(
            inDoubt && claimsNoEffect
                ? RpcException.unknown("an earlier try is in doubt")
                : failure);
        return;
      }
      if (likely == node || likely == RpcException.NOBODY) {
        likely = peer.askInstead();
      }
      inDoubt |= peer.kind() == RpcException.Kind.UNKNOWN;
      long pauseMillis = tries++ < 2 ? 0 : Math.min(tries / 3, 5) * PAUSE_MILLIS;
      if ((inDoubt && !repeatable) || endpoint.loop().nowMillis() + pauseMillis >= deadlineMillis) {
        result.completeExceptionally(
            inDoubt
                ? RpcException.unknown("no leader replied")
                : RpcException.declined("no leader found"));
      } else {
        endpoint.loop().after(pauseMillis, this::tryNext);
      }
    }
  }
}
