package io.ringstream.shard.scan;

import io.ringstream.api.Link;
import io.ringstream.shard.read.WatermarkLinkReader.Rows;
import io.ringstream.shard.scan.ScanMessages.SortLinks;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.SegmentInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Finds the oldest or the newest links after some key. It starts with the segments that may hold
 * the first of them, and skips every segment and chunk whose times can no longer make the page.
 *
 * <p>A link's key is its rank, its shard and its position, in hexadecimal. The rank is its time,
 * counted from the end at which the listing starts.
 */
final class LinksByTimeScan extends SortedScan<Link> {
  private static final HexFormat HEX = HexFormat.of();
  private static final int RANK_DIGITS = 16;
  private static final int KEY_BYTES = 128;

  /** Links are read forwards, so the newest come first only if a segment is taken in pieces. */
  private static final long PIECE_LINKS = 65_536;

  private final LinkEnds ends;
  private final boolean newestFirst;
  private final String shardDigits;
  private final Deque<Unread> unread;
  private final LinkScan scan;

  private record Unread(PositionRange span, long earliestMillis, long latestMillis) {
    static Unread atAnyTime(long from, long to) {
      return new Unread(new PositionRange(from, to), Link.MIN_TIME_MILLIS, Link.MAX_TIME_MILLIS);
    }

    Unread before(long end) {
      return new Unread(new PositionRange(span.from(), end), earliestMillis, latestMillis);
    }
  }

  /** Most listings end with their first page, so only later ones collect rows for the next. */
  LinksByTimeScan(ScopedLinkSource source, SortLinks request, long maxBytes) {
    super(
        request.after(), maxBytes, request.after().isEmpty() ? request.limit() : Integer.MAX_VALUE);
    ends = new LinkEnds(source.table(request.names()), source.table(request.others()));
    newestFirst = request.newestFirst();
    shardDigits = HEX.toHexDigits((char) request.scope().shard());
    scan = new LinkScan(source, 0, 0, ends.sets());
    unread =
        new ArrayDeque<>(
            cover(source.reader().segments(), request.scope().end()).stream()
                .filter(it -> it.span().length() > 0)
                .filter(it -> source.mayMatch(it.earliestMillis(), it.latestMillis()))
                .sorted(
                    Comparator.comparingLong(
                        it -> rank(newestFirst ? it.latestMillis() : it.earliestMillis())))
                .toList());
  }

  @Override
  boolean isDone() {
    return unread.isEmpty() && scan.isDone();
  }

  @Override
  void readSome() {
    while (scan.isDone() && !unread.isEmpty()) {
      Unread next = unread.remove();
      if (mayWant(next.earliestMillis(), next.latestMillis())) {
        PositionRange span = next.span();
        if (newestFirst && span.length() > PIECE_LINKS) {
          span = new PositionRange(span.to() - PIECE_LINKS, span.to());
          unread.addFirst(next.before(span.from()));
        }
        scan.moveTo(span, this::mayWant);
      }
    }
    scan.step(this::take);
  }

  @Override
  int bytesOf(Link row) {
    return KEY_BYTES + ScanMessages.bytesOf(row);
  }

  /** All positions before {@code end}. Nothing is known of a gap or of the open segment. */
  private static List<Unread> cover(List<SegmentInfo> segments, long end) {
    var spans = new ArrayList<Unread>();
    long covered = 0;
    for (SegmentInfo it : segments) {
      if (it.span().from() < end) {
        spans.add(Unread.atAnyTime(covered, it.span().from()));
        covered = Math.min(end, it.span().to());
        spans.add(new Unread(it.span(), it.earliestMillis(), it.latestMillis()).before(covered));
      }
    }
    spans.add(Unread.atAnyTime(covered, end));
    return spans;
  }

  private long rank(long millis) {
    return newestFirst ? Link.MAX_TIME_MILLIS - millis : millis - Link.MIN_TIME_MILLIS;
  }

  private boolean mayWant(long earliestMillis, long latestMillis) {
    long one = rank(earliestMillis);
    long other = rank(latestMillis);
    String through = through();
    return (after().isEmpty() || Math.max(one, other) >= rankIn(after()))
        && (through == null || Math.min(one, other) <= rankIn(through));
  }

  private static long rankIn(String key) {
    return HexFormat.fromHexDigitsToLong(key, 0, RANK_DIGITS);
  }

  private int take(Rows rows) {
    IntPredicate hasEnds = ends.rowsOf(rows.chunk());
    for (int row = rows.rows().nextSetBit(0); row >= 0; row = rows.rows().nextSetBit(row + 1)) {
      long millis = rows.chunk().timeMillis()[row];
      if (hasEnds.test(row) && mayWant(millis, millis)) {
        String key =
            HEX.toHexDigits(rank(millis)) + shardDigits + HEX.toHexDigits(rows.positions()[row]);
        if (wants(key)) {
          add(key, rows.chunk().link(row), (same, _) -> same);
        }
      }
    }
    return LinkScan.Visitor.ALL_ROWS;
  }
}
