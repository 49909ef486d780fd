package io.ringstream.shard.scan;

import io.ringstream.model.search.NameOrder;
import io.ringstream.shard.scan.ScanMessages.Progress;
import io.ringstream.shard.scan.ScanMessages.SortedRequest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One pass over some links, which collects the first rows after some key: as many of them as fit in
 * memory. They are exact only when the pass has ended.
 */
abstract class SortedScan<R> {
  private final String after;
  private final long maxBytes;
  private final int maxRows;
  private final NavigableMap<String, R> rows = new TreeMap<>(NameOrder::compare);
  private long bytes;
  private int steps;
  private boolean interrupted;

  /** Rows after this key did not fit. */
  private @Nullable String through;

  /** Rows by their keys, in order. */
  record Page<R>(SequencedMap<String, R> rows, Progress progress) {}

  SortedScan(String after, long maxBytes, int maxRows) {
    this.after = after;
    this.maxBytes = maxBytes;
    this.maxRows = maxRows;
  }

  abstract boolean isDone();

  /** Does a bounded amount of the pass. */
  abstract void readSome();

  abstract int bytesOf(R row);

  final void step() {
    steps++;
    readSome();
  }

  final int steps() {
    return steps;
  }

  /** Notes that a request ran out of time before the pass had ended. */
  final void markInterrupted() {
    interrupted = true;
  }

  final boolean wasInterrupted() {
    return interrupted;
  }

  final long bytes() {
    return bytes;
  }

  final String after() {
    return after;
  }

  /** The last key that is still wanted, or null if all are. */
  final @Nullable String through() {
    return through;
  }

  /** Whether it has, or is on its way to, the rows that come right after that key. */
  final boolean serves(String key) {
    return key.equals(after) || (isDone() && wants(key) && !key.equals(through));
  }

  final boolean wants(String key) {
    return NameOrder.compare(key, after) > 0
        && (through == null || NameOrder.compare(key, through) <= 0);
  }

  /** Adds a row whose key is wanted. {@code merge} joins it to an earlier one with that key. */
  final void add(String key, R row, BinaryOperator<R> merge) {
    int before = rows.size();
    rows.merge(key, row, merge);
    bytes += rows.size() > before ? bytesOf(row) : 0;
    while ((bytes > maxBytes || rows.size() > maxRows) && rows.size() > 1) {
      bytes -= bytesOf(rows.pollLastEntry().getValue());
      through = rows.lastKey();
    }
  }

  /** Gives up the rows after that key. */
  final void endAt(String key) {
    if (wants(key)) {
      through = key;
      Map<String, R> rest = rows.tailMap(key, false);
      bytes -= rest.values().stream().mapToLong(this::bytesOf).sum();
      rest.clear();
    }
  }

  final Page<R> page(SortedRequest<?> request) {
    var page = new LinkedHashMap<String, R>();
    if (isDone() || request.approximate()) {
      long pageBytes = 0;
      for (Map.Entry<String, R> row : rows.tailMap(request.after(), false).entrySet()) {
        if (page.size() == request.limit() || pageBytes >= request.budget().replyBytes()) {
          return new Page<>(page, new Progress(isDone(), page.lastEntry().getKey(), false));
        }
        page.put(row.getKey(), row.getValue());
        pageBytes += bytesOf(row.getValue());
      }
    }
    return new Page<>(page, new Progress(isDone(), through, false));
  }
}
