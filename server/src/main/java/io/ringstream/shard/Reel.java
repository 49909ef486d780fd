package io.ringstream.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.net.Loop;
import io.ringstream.net.PeerFailure;
import io.ringstream.shard.ShardMessages.Fed;
import io.ringstream.shard.ShardMessages.Feed;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Feeds one shard's links to one layout. It reads a run of stretches, has the {@link Atlas} thin
 * them all at once, and hands them out as the head asks; meanwhile it reads the next run.
 *
 * <p>Only speed depends on it. A request that does not follow on from the last gets a new reel.
 */
final class Reel {
  private static final int REPLY_LABELS = 16_384;
  private static final int MAX_RUN_STRETCHES = 32;
  private static final long MAX_RUN_MILLIS = 500;

  private final Loop loop;
  private final Atlas atlas;
  private final Function<Feed, Stretch> reader;
  private final int runLabels;
  private final Deque<Stretch> ready = new ArrayDeque<>();
  private @Nullable CompletableFuture<List<Stretch>> ahead;

  /** The request that would follow on from the last reply; none while one is being served. */
  private @Nullable Feed expected;

  private long usedMillis;
  private boolean closed;

  Reel(Loop loop, Atlas atlas, Function<Feed, Stretch> reader, int runLabels) {
    this.loop = loop;
    this.atlas = atlas;
    this.reader = reader;
    this.runLabels = runLabels;
  }

  boolean expects(Feed request) {
    return request.equals(expected);
  }

  long idleMillis() {
    return loop.nowMillis() - usedMillis;
  }

  CompletableFuture<Fed> feed(Feed request) {
    usedMillis = loop.nowMillis();
    expected = null;
    if (!ready.isEmpty()) {
      return completedFuture(handOut(request));
    }
    return (ahead != null ? ahead : readRun(request))
        .thenCompose(
            run -> {
              long reached = run.getLast().reached();
              ahead = reached < request.to() ? readRun(request.startingAt(reached)) : null;
              ready.addAll(run);
              return atlas.thin(request, run);
            })
        .thenApply(_ -> handOut(request));
  }

  /** Ends this one, and begins again with what it had yet to tell the atlas. */
  Reel replacement(int nextRunLabels) {
    closed = true;
    return new Reel(loop, atlas, reader, nextRunLabels);
  }

  private Fed handOut(Feed request) {
    var stretches = new ArrayList<Stretch>();
    while (!ready.isEmpty() && Stretch.labels(stretches) <= Math.min(REPLY_LABELS, runLabels / 4)) {
      stretches.add(ready.remove());
    }
    expected = request.startingAt(stretches.getLast().reached());
    return Stretch.fed(stretches);
  }

  private CompletableFuture<List<Stretch>> readRun(Feed request) {
    return extend(new ArrayList<>(), request, loop.nowMillis() + MAX_RUN_MILLIS);
  }

  /** One stretch a turn, so that the loop's other work gets its turns too. */
  private CompletableFuture<List<Stretch>> extend(
      List<Stretch> run, Feed request, long untilMillis) {
    return loop.submit(
            () -> {
              if (closed) {
                throw PeerFailure.declined("a later request has taken its place");
              }
              Stretch next = reader.apply(request);
              run.add(next);
              boolean enough =
                  next.reached() == request.to()
                      || Stretch.labels(run) >= runLabels
                      || run.size() == MAX_RUN_STRETCHES
                      || loop.nowMillis() >= untilMillis;
              return enough
                  ? completedFuture(run)
                  : extend(run, request.startingAt(next.reached()), untilMillis);
            })
        // A copy that is behind, or has a gap, hands over what it has.
        .exceptionallyCompose(
            failure ->
                !run.isEmpty() && PeerFailure.cause(failure) instanceof PeerFailure
                    ? completedFuture(run)
                    : failedFuture(failure));
  }
}
