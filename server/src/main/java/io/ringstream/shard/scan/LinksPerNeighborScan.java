package io.ringstream.shard.scan;

import io.ringstream.api.Answer.Neighbor;
import io.ringstream.shard.index.IndexRun;
import io.ringstream.shard.index.NameHashSet;
import io.ringstream.shard.index.PairCounts;
import io.ringstream.shard.read.PairFilter;
import io.ringstream.shard.read.WatermarkLinkReader.Rows;
import io.ringstream.shard.scan.ScanMessages.CountNeighbors;
import io.ringstream.shard.store.PositionRange;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Counts the links of an entity's first neighbours after some name. It first adds up the stored
 * {@link PairCounts} that hold in its scope, and then reads the links that those did not cover.
 */
final class LinksPerNeighborScan extends SortedScan<Neighbor> {
  private final ScopedLinkSource source;
  private final PairCounts pairs;
  private final String name;
  private final NameHashSet entity;
  private final long maxBytes;
  private final Deque<PairCounts.Window> windows = new ArrayDeque<>();
  private final Deque<Uncounted> uncounted = new ArrayDeque<>();
  private final LinkScan scan;

  /** In the span that is being scanned, only links before this time are still to be counted. */
  private long beforeMillis;

  private record Uncounted(PositionRange span, long beforeMillis) {}

  LinksPerNeighborScan(ScopedLinkSource source, CountNeighbors request, long maxBytes) {
    super(request.after(), maxBytes, Integer.MAX_VALUE);
    this.source = source;
    this.maxBytes = maxBytes;
    pairs = source.reader().pairCounts();
    name = request.entity();
    entity = source.table(List.of(name));
    scan = new LinkScan(source, 0, 0, List.of(entity));
    long end = request.scope().end();
    long covered = 0;
    for (PairCounts.Window window : pairs.windows()) {
      PositionRange span = window.main().span();
      if (span.to() <= end) {
        scanLater(new PositionRange(covered, span.from()), Long.MAX_VALUE);
        windows.add(window);
        covered = span.to();
      }
    }
    scanLater(new PositionRange(covered, end), Long.MAX_VALUE);
  }

  @Override
  boolean isDone() {
    return windows.isEmpty() && uncounted.isEmpty() && scan.isDone();
  }

  @Override
  void readSome() {
    if (!windows.isEmpty()) {
      addWindow(windows.remove());
      return;
    }
    if (scan.isDone()) {
      Uncounted next = uncounted.remove();
      beforeMillis = next.beforeMillis();
      scan.moveTo(next.span(), (earliestMillis, _) -> earliestMillis < beforeMillis);
    }
    scan.step(this::take);
  }

  @Override
  int bytesOf(Neighbor row) {
    return ScanMessages.bytesOf(row.entity());
  }

  private void addWindow(PairCounts.Window window) {
    if (!tryAddFile(window.main(), pairs::readMain)) {
      scanLater(window.main().span(), Long.MAX_VALUE);
    } else if (!tryAddFile(window.late(), pairs::readLate)) {
      scanLater(window.main().span(), window.main().earliestMillis());
    }
  }

  private boolean tryAddFile(
      @Nullable IndexRun file,
      BiFunction<IndexRun, PairCounts.Query, Optional<PairCounts.Page>> read) {
    PairFilter filter = file == null ? null : source.pairFilter(file).orElse(null);
    if (file == null || filter == null) {
      return false;
    }
    var query = new PairCounts.Query(name, after(), through(), maxBytes);
    PairCounts.Page page = read.apply(file, query).orElse(null);
    if (page == null) {
      return false;
    }
    if (page.isTruncated()) {
      endAt(page.pairs().getLast().neighbor());
    }
    filter
        .select(name, page.pairs())
        .forEach(it -> count(it.neighbor(), it.links(), it.firstMillis(), it.lastMillis()));
    return true;
  }

  private void scanLater(PositionRange span, long millis) {
    Uncounted last = uncounted.peekLast();
    boolean continues =
        last != null && last.span().to() == span.from() && last.beforeMillis() == millis;
    long from = continues ? uncounted.removeLast().span().from() : span.from();
    if (from < span.to()) {
      uncounted.add(new Uncounted(new PositionRange(from, span.to()), millis));
    }
  }

  private int take(Rows rows) {
    LinkScan.forEachEnd(
        rows,
        entity,
        (row, _, other) -> {
          long millis = rows.chunk().timeMillis()[row];
          if (millis < beforeMillis) {
            count(rows.chunk().names().text(other), 1, millis, millis);
          }
        });
    return LinkScan.Visitor.ALL_ROWS;
  }

  private void count(String neighbor, int links, long firstMillis, long lastMillis) {
    if (wants(neighbor)) {
      Instant first = Instant.ofEpochMilli(firstMillis);
      Instant last = Instant.ofEpochMilli(lastMillis);
      add(neighbor, new Neighbor(neighbor, links, first, last), Neighbor::plus);
    }
  }
}
