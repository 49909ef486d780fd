package io.ringstream.shard.read;

import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Samples a shard's links in slices, in a scattered order, so that whatever it has read when time
 * runs out is a fair sample.
 */
final class LinkSampler {
  private static final long SLICE_POSITIONS = 16_384;

  /**
   * However little time there is, one link is looked at for each of this many of the first days.
   */
  private static final int MIN_DAYS = 16;

  private final CompletableFuture<Share> result = new CompletableFuture<>();
  private final EventLoop loop;
  private final LinkStore store;
  private final ReadFilter rules;
  private final long end;
  private final long shift;
  private final long slices;
  private final ScatteredOrder order;
  private final long deadlineMillis;
  private final List<PositionRange> read = new ArrayList<>();
  private long slicesDone;
  private long positionsDone;

  /** How much of the store was seen. */
  record Share(long positionsSeen, long positions, int slices, List<PositionRange> read) {
    boolean isAll() {
      return positionsSeen == positions;
    }

    long scaleUp(long count) {
      return isAll() ? count : Math.round(count * ((double) positions / positionsSeen));
    }
  }

  /** Creates a sampler of the links before {@code end}. */
  LinkSampler(
      EventLoop loop,
      LinkStore store,
      ReadFilter rules,
      long end,
      long budgetMillis,
      int slicesBefore) {
    this.loop = loop;
    this.store = store;
    this.rules = rules;
    this.end = end;
    // There may be time for only part of a slice, so a further sample begins exactly at its point.
    long start = (long) (ScatteredOrder.shareAfter(slicesBefore) * end);
    this.shift = slicesBefore == 0 ? 0 : Math.floorMod(-start, SLICE_POSITIONS);
    this.slices = end == 0 ? 0 : Math.ceilDiv(end + shift, SLICE_POSITIONS);
    this.order = new ScatteredOrder(slices, (start + shift) / SLICE_POSITIONS);
    this.deadlineMillis = loop.nowMillis() + budgetMillis;
  }

  CompletableFuture<Share> feed(MatchCounter counter) {
    step(counter);
    return result;
  }

  /**
   * Shows the counter links of the days that the slices may miss. That takes about half of the time
   * at most, and counts for no part of the sample.
   */
  void showDays(MatchCounter counter) {
    long untilMillis = (loop.nowMillis() + deadlineMillis) / 2;
    List<PositionRange> chunks = DaySearch.chunksBefore(store, end);
    for (int i = 0; i < chunks.size(); i++) {
      boolean isLate = loop.nowMillis() >= untilMillis;
      if (isLate && i >= MIN_DAYS) {
        return;
      }
      long from = chunks.get(i).from();
      var span = isLate ? new PositionRange(from, from + 1) : chunks.get(i);
      rules.applyFilterUntil(
          () -> true,
          ShardReadService.read(store, span, 1),
          span,
          counter.predicates(),
          counter::noteDays);
    }
  }

  private void step(MatchCounter counter) {
    if (slicesDone == slices || hasSeenEnough()) {
      result.complete(new Share(positionsDone, end, (int) slicesDone, read));
      return;
    }
    slicesDone++;
    long first = order.next() * SLICE_POSITIONS - shift;
    long from = Math.max(0, first);
    long to = Math.min(end, first + SLICE_POSITIONS);
    try {
      long at = from;
      while (at < to && !hasSeenEnough()) {
        var span = new PositionRange(at, to);
        at =
            rules.applyFilterUntil(
                this::isOutOfTime,
                ShardReadService.read(store, span, Integer.MAX_VALUE),
                span,
                counter.predicates(),
                counter::count);
        positionsDone += at - span.from();
      }
      read.add(new PositionRange(from, at));
      loop.execute(() -> step(counter));
    } catch (RpcException incomplete) {
      result.completeExceptionally(incomplete);
    }
  }

  private boolean hasSeenEnough() {
    return positionsDone > 0 && isOutOfTime();
  }

  private boolean isOutOfTime() {
    return loop.nowMillis() >= deadlineMillis;
  }
}
