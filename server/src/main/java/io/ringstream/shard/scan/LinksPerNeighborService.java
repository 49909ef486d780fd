package io.ringstream.shard.scan;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.ringstream.model.search.NameOrder;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.scan.ScanMessages.CountNeighbors;
import io.ringstream.shard.scan.ScanMessages.CountedNeighbors;
import io.ringstream.shard.scan.ScanMessages.Scope;
import java.util.Comparator;
import java.util.List;

/**
 * Serves {@link CountNeighbors}. A busy entity's links may take longer to read than one request may
 * last, and the partial counts do not fit in a cursor. So the most recently used counts are kept,
 * for the next request to continue or to page through. Losing one only repeats the work. If there
 * is not room for all that are in use, every replica keeps those of the listings that have waited
 * longest for rows, and tells the others to wait.
 */
final class LinksPerNeighborService {
  private static final int MAX_KEPT = 32;

  /** The cache holds this many counts of the largest size. */
  private static final int LARGE_COUNTS = 8;

  /** A count that took fewer steps is cheaper to repeat than to keep. */
  private static final int WORTH_KEEPING_STEPS = 16;

  /**
   * A count that one request finished is kept this long, for its later pages. Any other stays until
   * it is evicted, because a client that asks slowly could otherwise never see its end.
   */
  private static final long KEEP_MILLIS = 30_000;

  private static final long EXPIRE_EVERY_MILLIS = 5_000;

  private static final Comparator<Key> LONGEST_WAIT_FIRST =
      Comparator.comparingLong(Key::waitingSinceMillis)
          .thenComparingLong(key -> key.scope().watermark())
          .thenComparing(Key::entity)
          .thenComparing(key -> String.valueOf(key.scope().where()))
          .thenComparing(Key::after);

  private final long maxBytes;
  private final ExpiringCache<Key, LinksPerNeighborScan> kept;

  /** From the request that began a count. Any listing at that scope may use the count. */
  private record Key(Scope scope, String entity, String after, long waitingSinceMillis) {}

  LinksPerNeighborService(EventLoop loop, long maxBytes) {
    this.maxBytes = maxBytes;
    this.kept =
        new ExpiringCache<>(
            MAX_KEPT, maxBytes, LinksPerNeighborScan::bytes, LONGEST_WAIT_FIRST, loop::nowMillis);
    loop.afterEvery(EXPIRE_EVERY_MILLIS, kept::removeExpired);
  }

  ScanTask<CountedNeighbors> task(ScopedLinkSource source, CountNeighbors request) {
    Key key = keyFor(request);
    LinksPerNeighborScan count =
        requireNonNullElseGet(
            kept.get(key),
            () -> new LinksPerNeighborScan(source, request, maxBytes / LARGE_COUNTS));
    return new ScanTask<>() {
      @Override
      public boolean isDone() {
        return count.isDone();
      }

      @Override
      public void step() {
        try {
          count.step();
        } catch (RpcException missingLinks) {
          // The count may read from a store that has since been closed and opened again.
          kept.remove(key);
          throw missingLinks;
        }
      }

      @Override
      public CountedNeighbors result() {
        if (!count.isDone()) {
          count.markInterrupted();
        }
        // A listing that has had a page from its count gives way to those that have had none.
        boolean isNeeded = count.beginsAfter(request.after());
        if (count.wasInterrupted()) {
          if (!kept.put(key, count, Long.MAX_VALUE, isNeeded) && !count.isDone()) {
            return CountedNeighbors.NO_ROOM;
          }
        } else if (count.steps() >= WORTH_KEEPING_STEPS) {
          kept.put(key, count, KEEP_MILLIS, isNeeded);
        }
        return count.page(request);
      }
    };
  }

  /** The key of a kept count that serves the request, or else one for a new count. */
  private Key keyFor(CountNeighbors request) {
    List<Key> ofEntity =
        kept.keys().stream()
            .filter(
                key -> key.entity().equals(request.entity()) && key.scope().equals(request.scope()))
            .toList();
    for (Key key : ofEntity) {
      if (requireNonNull(kept.get(key)).serves(request.after())) {
        return key;
      }
    }
    // The listing has read past these. Another that still needs one will put it again.
    ofEntity.stream()
        .filter(key -> NameOrder.compare(key.after(), request.after()) < 0)
        .filter(key -> requireNonNull(kept.get(key)).isDone())
        .forEach(kept::release);
    return new Key(
        request.scope(), request.entity(), request.after(), request.waitingSinceMillis());
  }
}
