package io.ringstream.shard.scan;

import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.scan.ScanMessages.CountNeighbors;
import io.ringstream.shard.scan.ScanMessages.CountedNeighbors;
import io.ringstream.shard.scan.ScanMessages.Scope;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Serves {@link CountNeighbors}. A busy entity's links may take longer to read than one request may
 * last, and the partial counts do not fit in a cursor. So the most recently used counts are kept,
 * for the next request to continue or to page through. Losing one only repeats the work.
 */
final class LinksPerNeighborService {
  private static final int MAX_KEPT = 32;

  /** The cache holds this many counts of the largest size. */
  private static final int LARGE_COUNTS = 8;

  /** A count that took fewer steps is cheaper to repeat than to keep. */
  private static final int WORTH_KEEPING_STEPS = 16;

  private final long maxBytes;
  private final SequencedMap<Key, LinksPerNeighborScan> kept = new LinkedHashMap<>();

  private record Key(Scope scope, String entity) {}

  LinksPerNeighborService(long maxBytes) {
    this.maxBytes = maxBytes;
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
        if (!count.isDone() || count.steps() >= WORTH_KEEPING_STEPS) {
          keep(key, count);
        }
        return count.page(request);
      }
    };
  }

  private void keep(Key key, LinksPerNeighborScan count) {
    kept.putLast(key, count);
    while (kept.size() > MAX_KEPT
        || (kept.size() > 1
            && kept.values().stream().mapToLong(LinksPerNeighborScan::bytes).sum() > maxBytes)) {
      kept.pollFirstEntry();
    }
  }
}
