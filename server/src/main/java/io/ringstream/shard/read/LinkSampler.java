package io.ringstream.shard.read;

import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.protocol.MatchTally;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a shard's links in slices, in a scattered order, so that what it has read when time runs
 * out is spread over the whole shard. The order is fixed, so any replica can go on where another
 * stopped, and in the end every link has been counted once. It reads only what its plan requires.
 */
final class LinkSampler {
  private static final int SLICE_POSITIONS = CountPlan.SLICE_POSITIONS;

  /** It gives way this often, or another shard's count would begin too late to answer in time. */
  private static final long STEP_MILLIS = 50;

  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private final EventLoop loop;
  private final LinkStore store;
  private final ReadFilter rules;
  private final CountPlan plan;
  private final MatchTally earlier;
  private final ScatteredOrder order;
  private final long planDeadlineMillis;
  private final long deadlineMillis;
  private final long origin;
  private long positionsRead;

  /** Creates a sampler of the positions that the tally has yet to read. */
  LinkSampler(
      EventLoop loop,
      LinkStore store,
      ReadFilter rules,
      CountPlan plan,
      MatchTally earlier,
      long budgetMillis) {
    this.loop = loop;
    this.store = store;
    this.rules = rules;
    this.plan = plan;
    this.earlier = earlier;
    this.origin = CountPlan.originOf(earlier);
    this.order = new ScatteredOrder((earlier.to() - origin) / SLICE_POSITIONS);
    // The rest of the turn is for a first estimate.
    this.planDeadlineMillis = loop.nowMillis() + budgetMillis * 3 / 4;
    this.deadlineMillis = loop.nowMillis() + budgetMillis;
    this.positionsRead = earlier.positionsRead();
  }

  /** Returns how many positions have then been read, those of the earlier tally included. */
  CompletableFuture<Long> feed(MatchCounter counter) {
    step(counter);
    return result;
  }

  private void step(MatchCounter counter) {
    if (positionsRead == earlier.to() || counter.hasFoundEnough() || hasSeenEnough()) {
      result.complete(positionsRead);
      return;
    }
    try {
      if (!plan.isOver() && loop.nowMillis() < planDeadlineMillis) {
        plan.step();
      } else {
        countOn(counter);
      }
      loop.execute(() -> step(counter));
    } catch (RpcException incomplete) {
      result.completeExceptionally(incomplete);
    }
  }

  /** Passes over the slices that need no reading, and reads some of the next one. */
  private void countOn(MatchCounter counter) {
    while (positionsRead < earlier.to()) {
      long offset = positionsRead - origin;
      long first = origin + order.at(offset / SLICE_POSITIONS) * SLICE_POSITIONS;
      var span = new PositionRange(first + offset % SLICE_POSITIONS, first + SLICE_POSITIONS);
      if (span.from() > Math.max(first, earlier.from()) || plan.mustRead(span.from(), span.to())) {
        positionsRead += read(span, counter) - span.from();
        return;
      }
      counter.countUnread(plan.linksOfSliceAt(first));
      positionsRead += span.length();
    }
  }

  private long read(PositionRange span, MatchCounter counter) {
    var wanted = new ArrayList<StoredChunk>();
    var passedOver = new ArrayList<StoredChunk>();
    for (StoredChunk chunk : ShardReadService.read(store, span, Integer.MAX_VALUE)) {
      if (plan.mustRead(Math.max(span.from(), chunk.from()), Math.min(span.to(), chunk.to()))) {
        wanted.add(chunk);
      } else {
        wanted.add(StoredChunk.vacant(chunk.span()));
        passedOver.add(chunk);
      }
    }
    long untilMillis = Math.min(deadlineMillis, loop.nowMillis() + STEP_MILLIS);
    long reached =
        rules.applyFilterUntil(
            () -> loop.nowMillis() >= untilMillis,
            wanted,
            span,
            counter.predicates(),
            counter::count);
    for (StoredChunk chunk : passedOver) {
      long[] positions = chunk.positions();
      counter.countUnread(
          ReadFilter.rowsBefore(positions, reached)
              - ReadFilter.rowsBefore(positions, span.from()));
    }
    return reached;
  }

  private boolean hasSeenEnough() {
    return positionsRead > earlier.positionsRead() && loop.nowMillis() >= deadlineMillis;
  }
}
