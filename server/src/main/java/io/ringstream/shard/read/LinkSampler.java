package io.ringstream.shard.read;

import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.protocol.MatchTally;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a shard's links in slices, in a scattered order, so that what it has read when time runs
 * out is spread over the whole shard. The order is fixed, so any replica can go on where another
 * stopped, and in the end every link has been read once.
 */
final class LinkSampler {
  private static final long SLICE_POSITIONS = 16_384;

  /** It gives way this often, or another shard's count would begin too late to answer in time. */
  private static final long STEP_MILLIS = 50;

  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private final EventLoop loop;
  private final LinkStore store;
  private final ReadFilter rules;
  private final MatchTally earlier;
  private final ScatteredOrder order;
  private final long deadlineMillis;

  /** The first slice is shorter than the others by this much. */
  private final long padding;

  private long positionsRead;

  /** Creates a sampler of the positions that the tally has yet to read. */
  LinkSampler(
      EventLoop loop, LinkStore store, ReadFilter rules, MatchTally earlier, long budgetMillis) {
    this.loop = loop;
    this.store = store;
    this.rules = rules;
    this.earlier = earlier;
    long positions = earlier.to() - earlier.from();
    this.order = new ScatteredOrder(Math.ceilDiv(positions, SLICE_POSITIONS));
    this.deadlineMillis = loop.nowMillis() + budgetMillis;
    this.padding = Math.floorMod(-positions, SLICE_POSITIONS);
    this.positionsRead = earlier.positionsRead();
  }

  /** Returns how many positions have then been read, those of the earlier tally included. */
  CompletableFuture<Long> feed(MatchCounter counter) {
    step(counter);
    return result;
  }

  private void step(MatchCounter counter) {
    if (positionsRead == earlier.to() || hasSeenEnough()) {
      result.complete(positionsRead);
      return;
    }
    long offset = padding + positionsRead - earlier.from();
    long first = earlier.from() - padding + order.at(offset / SLICE_POSITIONS) * SLICE_POSITIONS;
    var span = new PositionRange(first + offset % SLICE_POSITIONS, first + SLICE_POSITIONS);
    long untilMillis = Math.min(deadlineMillis, loop.nowMillis() + STEP_MILLIS);
    try {
      long reached =
          rules.applyFilterUntil(
              () -> loop.nowMillis() >= untilMillis,
              ShardReadService.read(store, span, Integer.MAX_VALUE),
              span,
              counter.predicates(),
              counter::count);
      positionsRead += reached - span.from();
      loop.execute(() -> step(counter));
    } catch (RpcException incomplete) {
      result.completeExceptionally(incomplete);
    }
  }

  private boolean hasSeenEnough() {
    return positionsRead > earlier.positionsRead() && loop.nowMillis() >= deadlineMillis;
  }
}
