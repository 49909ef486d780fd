package io.ringstream.shard.scan;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.ringstream.model.search.NameOrder;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.scan.ScanMessages.Progress;
import io.ringstream.shard.scan.ScanMessages.Scope;
import io.ringstream.shard.scan.ScanMessages.SortedRequest;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * Serves one kind of {@link SortedRequest}. A busy entity's links may take longer to read than one
 * request may last, and the partial rows do not fit in a cursor. So the most recently used scans
 * are kept, for the next request to continue or to page through. Losing one only repeats the work.
 * If there is not room for all that are in use, every replica keeps those of the listings that have
 * waited longest for rows, and tells the others to wait.
 */
final class SortedScanCache<T> {
  private static final int MAX_KEPT = 32;

  /** The cache holds this many scans of the largest size. */
  private static final int LARGE_SCANS = 8;

  /** A scan that took fewer steps is cheaper to repeat than to keep. */
  private static final int WORTH_KEEPING_STEPS = 16;

  /**
   * A scan that one request finished is kept this long, for its later pages. Any other stays until
   * it is evicted, because a client that asks slowly could otherwise never see its end.
   */
  private static final long KEEP_MILLIS = 30_000;

  private static final long EXPIRE_EVERY_MILLIS = 5_000;

  private static final Comparator<Key> LONGEST_WAIT_FIRST =
      Comparator.comparingLong(Key::waitingSinceMillis)
          .thenComparingLong(key -> key.scope().watermark())
          .thenComparing(Key::subject)
          .thenComparing(key -> String.valueOf(key.scope().where()))
          .thenComparing(Key::after);

  private final long maxBytes;
  private final ExpiringCache<Key, SortedScan<T>> kept;

  /** From the request that began a scan. Any listing at that scope may use the scan. */
  private record Key(Scope scope, String subject, String after, long waitingSinceMillis) {}

  SortedScanCache(EventLoop loop, long maxBytes) {
    this.maxBytes = maxBytes;
    this.kept =
        new ExpiringCache<>(
            MAX_KEPT, maxBytes, SortedScan::bytes, LONGEST_WAIT_FIRST, loop::nowMillis);
    loop.afterEvery(EXPIRE_EVERY_MILLIS, kept::removeExpired);
  }

  /** {@code start} is given the bytes that a new scan may take. */
  <R> ScanTask<R> task(
      SortedRequest<R> request,
      LongFunction<SortedScan<T>> start,
      Function<SortedScan.Page<T>, R> reply) {
    Key key = keyFor(request);
    SortedScan<T> scan =
        requireNonNullElseGet(kept.get(key), () -> start.apply(maxBytes / LARGE_SCANS));
    return new ScanTask<>() {
      @Override
      public boolean isDone() {
        return scan.isDone();
      }

      @Override
      public void step() {
        try {
          scan.step();
        } catch (RpcException missingLinks) {
          // The scan may read from a store that has since been closed and opened again.
          kept.remove(key);
          throw missingLinks;
        }
      }

      @Override
      public R result() {
        SortedScan.Page<T> page = scan.page(request);
        if (!scan.isDone()) {
          scan.markInterrupted();
        }
        // A listing that has had a page from its scan gives way to those that have had none.
        boolean isNeeded = scan.after().equals(request.after());
        if (scan.wasInterrupted()) {
          if (!kept.put(key, scan, Long.MAX_VALUE, isNeeded) && !scan.isDone()) {
            page =
                new SortedScan.Page<>(
                    page.rows(), new Progress(false, page.progress().through(), true));
          }
        } else if (scan.steps() >= WORTH_KEEPING_STEPS) {
          kept.put(key, scan, KEEP_MILLIS, isNeeded);
        }
        return reply.apply(page);
      }
    };
  }

  /** The key of a kept scan that serves the request, or else one for a new scan. */
  private Key keyFor(SortedRequest<?> request) {
    List<Key> ofSubject =
        kept.keys().stream()
            .filter(
                key ->
                    key.subject().equals(request.subject()) && key.scope().equals(request.scope()))
            .toList();
    for (Key key : ofSubject) {
      if (requireNonNull(kept.get(key)).serves(request.after())) {
        return key;
      }
    }
    // The listing has read past these. Another that still needs one will put it again.
    ofSubject.stream()
        .filter(key -> NameOrder.compare(key.after(), request.after()) < 0)
        .filter(key -> requireNonNull(kept.get(key)).isDone())
        .forEach(kept::release);
    return new Key(
        request.scope(), request.subject(), request.after(), request.waitingSinceMillis());
  }
}
