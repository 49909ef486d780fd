package io.ringstream.shard.scan;

import io.ringstream.api.Answer;
import io.ringstream.model.search.NameOrder;
import io.ringstream.shard.index.NameHashSet;
import io.ringstream.shard.read.WatermarkLinkReader.Rows;
import io.ringstream.shard.scan.ScanMessages.CountNeighbors;
import io.ringstream.shard.scan.ScanMessages.CountedNeighbors;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One pass over an entity's links, which counts the links of its first neighbours after some name:
 * as many of them as fit in memory. A count is exact only when the pass has ended.
 */
final class LinksPerNeighborScan {
  private final NameHashSet entity;
  private final LinkScan scan;
  private final String after;
  private final long maxBytes;
  private final NavigableMap<String, Count> counts = new TreeMap<>(NameOrder::compare);
  private long bytes;
  private int steps;
  private boolean interrupted;

  /** Neighbours from this name on did not fit. */
  private @Nullable String ceiling;

  private static final class Count {
    long links;
    long firstMillis = Long.MAX_VALUE;
    long lastMillis = Long.MIN_VALUE;
  }

  LinksPerNeighborScan(ScopedLinkSource source, CountNeighbors request, long maxBytes) {
    this.after = request.after();
    this.maxBytes = maxBytes;
    entity = source.table(List.of(request.entity()));
    scan = new LinkScan(source, 0, request.scope().end(), List.of(entity));
  }

  boolean isDone() {
    return scan.isDone();
  }

  void step() {
    steps++;
    scan.step(this::take);
  }

  int steps() {
    return steps;
  }

  /** Notes that a request ran out of time before the pass had ended. */
  void markInterrupted() {
    interrupted = true;
  }

  boolean wasInterrupted() {
    return interrupted;
  }

  long bytes() {
    return bytes;
  }

  boolean beginsAfter(String name) {
    return name.equals(after);
  }

  /** Whether it has, or is on its way to, the neighbours that come right after that name. */
  boolean serves(String name) {
    return name.equals(after)
        || (NameOrder.compare(name, after) > 0
            && isDone()
            && (ceiling == null || counts.higherKey(name) != null));
  }

  CountedNeighbors page(CountNeighbors request) {
    var page = new ArrayList<Answer.Neighbor>();
    if (!isDone()) {
      return new CountedNeighbors(false, page, true);
    }
    long pageBytes = 0;
    for (Map.Entry<String, Count> entry : counts.tailMap(request.after(), false).entrySet()) {
      if (page.size() == request.limit() || pageBytes >= request.budget().replyBytes()) {
        return new CountedNeighbors(true, page, true);
      }
      Count count = entry.getValue();
      page.add(
          new Answer.Neighbor(
              entry.getKey(),
              count.links,
              Instant.ofEpochMilli(count.firstMillis),
              Instant.ofEpochMilli(count.lastMillis)));
      pageBytes += ScanMessages.bytesOf(entry.getKey());
    }
    return new CountedNeighbors(true, page, ceiling != null);
  }

  private int take(Rows rows) {
    LinkScan.forEachEnd(
        rows,
        entity,
        (row, _, other) -> add(rows.chunk().names().text(other), rows.chunk().timeMillis()[row]));
    return LinkScan.Visitor.ALL_ROWS;
  }

  private void add(String neighbor, long timeMillis) {
    if (NameOrder.compare(neighbor, after) <= 0
        || (ceiling != null && NameOrder.compare(neighbor, ceiling) >= 0)) {
      return;
    }
    Count count = counts.computeIfAbsent(neighbor, _ -> new Count());
    bytes += count.links == 0 ? ScanMessages.bytesOf(neighbor) : 0;
    count.links++;
    count.firstMillis = Math.min(count.firstMillis, timeMillis);
    count.lastMillis = Math.max(count.lastMillis, timeMillis);
    while (bytes > maxBytes && counts.size() > 1) {
      ceiling = counts.pollLastEntry().getKey();
      bytes -= ScanMessages.bytesOf(ceiling);
    }
  }
}
