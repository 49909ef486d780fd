package io.ringstream.shard.scan;

import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.scan.ScanMessages.CountNeighbors;
import io.ringstream.shard.scan.ScanMessages.CountedNeighbors;
import io.ringstream.shard.scan.ScanMessages.Scope;
import java.util.Comparator;

/**
 * Serves {@link CountNeighbors}. A busy entity's links may take longer to read than one request may
 * last, and the partial counts do not fit in a cursor. So the most recently used counts are kept,
 * for the next request to continue or to page through. Losing one only repeats the work. If there
 * is not room for all that are in use, every replica keeps those of the oldest listings, which
 * therefore end, and tells the others to wait.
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

  private static final Comparator<Key> OLDEST_LISTING_FIRST =
      Comparator.<Key>comparingLong(key -> key.scope().watermark())
          .thenComparing(Key::entity)
          .thenComparing(key -> String.valueOf(key.scope().where()));

  private final long maxBytes;
  private final ExpiringCache<Key, LinksPerNeighborScan> kept;

  private record Key(Scope scope, String entity) {}

  LinksPerNeighborService(EventLoop loop, long maxBytes) {
    this.maxBytes = maxBytes;
    this.kept =
        new ExpiringCache<>(
            MAX_KEPT, maxBytes, LinksPerNeighborScan::bytes, OLDEST_LISTING_FIRST, loop::nowMillis);
    loop.afterEvery(EXPIRE_EVERY_MILLIS, kept::removeExpired);
  }

  ScanTask<CountedNeighbors> task(ScopedLinkSource source, CountNeighbors request) {
    var key = new Key(request.scope(), request.entity());
    LinksPerNeighborScan earlier = kept.get(key);
    LinksPerNeighborScan count =
        earlier != null && earlier.serves(request.after())
            ? earlier
            : new LinksPerNeighborScan(source, request, maxBytes / LARGE_COUNTS);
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
}
