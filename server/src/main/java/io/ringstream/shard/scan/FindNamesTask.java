package io.ringstream.shard.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.model.Chunk;
import io.ringstream.model.StringDictionary;
import io.ringstream.model.search.NamePattern;
import io.ringstream.model.search.SearchKeys;
import io.ringstream.shard.index.CandidatePositionSpans;
import io.ringstream.shard.index.IndexRun;
import io.ringstream.shard.index.IndexRunCursor;
import io.ringstream.shard.index.LinkIndex;
import io.ringstream.shard.index.NameHashSet;
import io.ringstream.shard.read.WatermarkLinkReader.Rows;
import io.ringstream.shard.scan.ScanMessages.FindNames;
import io.ringstream.shard.scan.ScanMessages.FoundNames;
import io.ringstream.shard.store.PositionRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link FindNames}. It scans what the index does not cover, and then reads all runs side by
 * side in the order of their keys, so that it has a list without holes whenever it is stopped. A
 * name from a run counts only once a link in the scope has been found for it, unless no cut, mute
 * or predicate could have left it without one.
 */
final class FindNamesTask implements ScanTask<FoundNames> {
  private static final int STEP_NAMES = 16;
  private static final int STEP_KEYS = 4096;

  /** A muted hub would take all the time, so only this many spans are read for a name in a run. */
  private static final int MAX_SPANS = 4;

  private final ScopedLinkSource source;
  private final LinkIndex index;
  private final FindNames request;
  private final NamePattern pattern;

  /** The lowest names so far, by their keys. */
  private final NavigableMap<byte[], String> found = new TreeMap<>(Arrays::compareUnsigned);

  private final NavigableMap<byte[], String> unverified = new TreeMap<>(Arrays::compareUnsigned);
  private final Queue<Unread> unread =
      new PriorityQueue<>(Comparator.comparing(Unread::nextKey, Arrays::compareUnsigned));
  private long bytes;

  /** Names from this key on did not fit. */
  private byte @Nullable [] ceiling;

  /**
   * Positions whose names have been looked at only below {@code nextKey}.
   *
   * @param run the one that covers them, or null if the index has yet to be asked
   */
  private record Unread(long from, long to, @Nullable IndexRun run, byte[] nextKey) {}

  FindNamesTask(ScopedLinkSource source, FindNames request) {
    this.source = source;
    this.index = source.reader().index();
    this.request = request;
    this.pattern = new NamePattern(request.pattern());
    readLater(new Unread(0, request.scope().end(), null, new byte[0]));
  }

  @Override
  public boolean isDone() {
    return unread.isEmpty() || !isBelowCeiling(unread.element().nextKey());
  }

  @Override
  public void step() {
    Unread next = unread.remove();
    IndexRun run = next.run();
    if (run != null) {
      readSome(next, run);
      return;
    }
    LinkIndex.Source first = index.sourceAt(next.from());
    long end = Math.min(next.to(), first.span().to());
    if (first.run() == null) {
      LinkScan scan = scan(next.from(), end);
      scan.step(this::takeNames);
      end = scan.position();
    } else {
      readSome(new Unread(next.from(), end, first.run(), next.nextKey()), first.run());
    }
    readLater(new Unread(end, next.to(), null, next.nextKey()));
  }

  @Override
  public FoundNames result() {
    byte[] end = isDone() ? ceiling : unread.element().nextKey();
    return new FoundNames(below(end, found), below(end, unverified), isDone(), end);
  }

  private static List<String> below(byte @Nullable [] end, NavigableMap<byte[], String> names) {
    return List.copyOf((end == null ? names : names.headMap(end)).values());
  }

  private void readLater(Unread positions) {
    if (positions.from() < positions.to()) {
      unread.add(positions);
    }
  }

  private void readSome(Unread part, IndexRun run) {
    var listing =
        new KeyListing(
            part.nextKey(),
            source.includesAllOf(run) ? Math.min(STEP_KEYS, request.limit() + 1) : STEP_NAMES);
    if (!index.read(run, listing) || !verify(run, listing.names)) {
      readLater(new Unread(part.from(), part.to(), null, part.nextKey()));
    } else if (listing.nextKey != null) {
      readLater(new Unread(part.from(), part.to(), run, listing.nextKey));
    }
  }

  /** Reads the next few matching names from one run. */
  private final class KeyListing implements LinkIndex.Reading {
    final List<byte[]> names = new ArrayList<>();

    /** The lowest key that is still to be looked at, or null if none is. */
    byte @Nullable [] nextKey;

    private final byte[] firstKey;
    private final int atMost;

    KeyListing(byte[] firstKey, int atMost) {
      this.firstKey = firstKey;
      this.atMost = atMost;
    }

    @Override
    public void from(IndexRunCursor cursor) throws IOException {
      int keys = 0;
      byte[] from = firstKey;
      byte[] previous = null;
      for (NamePattern.Range range : pattern.ranges()) {
        for (boolean more = cursor.seek(higher(range.low(), from)); more; more = cursor.next()) {
          byte[] key = cursor.key();
          if (Arrays.compareUnsigned(key, range.high()) >= 0 || !isBelowCeiling(key)) {
            break;
          }
          if (Arrays.equals(key, previous)) {
            continue;
          }
          if (names.size() == atMost || keys++ == STEP_KEYS) {
            nextKey = key;
            return;
          }
          byte[] name = SearchKeys.nameOf(key);
          if (!found.containsKey(key) && range.accepts(name, 0, name.length)) {
            names.add(name);
          }
          previous = key;
        }
        from = higher(range.high(), from);
      }
    }

    private static byte[] higher(byte[] one, byte[] other) {
      return Arrays.compareUnsigned(one, other) > 0 ? one : other;
    }
  }

  /** Returns false if the run is no longer in the index. */
  private boolean verify(IndexRun current, List<byte[]> names) {
    if (source.includesAllOf(current)) {
      names.forEach(name -> offer(found, name, 0, name.length));
      return true;
    }
    names.sort(Arrays::compareUnsigned);
    var spans = new ArrayList<List<PositionRange>>();
    LinkIndex.Reading lookUp =
        cursor -> {
          for (int i = 0; i < names.size(); i++) {
            boolean repeated = i > 0 && Arrays.equals(names.get(i - 1), names.get(i));
            spans.add(
                repeated
                    ? List.of()
                    : CandidatePositionSpans.firstSpans(
                        current, cursor, names.get(i), MAX_SPANS + 1));
          }
        };
    if (!names.isEmpty() && !index.read(current, lookUp)) {
      return false;
    }
    for (int i = 0; i < names.size(); i++) {
      byte[] name = names.get(i);
      String text = new String(name, UTF_8);
      if (spans.get(i).stream().limit(MAX_SPANS).anyMatch(span -> hasLink(text, span))) {
        offer(found, name, 0, name.length);
      } else if (spans.get(i).size() > MAX_SPANS) {
        offer(unverified, name, 0, name.length);
      }
    }
    return true;
  }

  private boolean hasLink(String name, PositionRange span) {
    NameHashSet table = source.table(List.of(name));
    var named = new BitSet();
    for (LinkScan scan = scan(span.from(), span.to()); !scan.isDone(); ) {
      scan.step(
          rows -> {
            LinkScan.forEachEnd(rows, table, (row, _, _) -> named.set(row));
            return LinkScan.Visitor.ALL_ROWS;
          });
    }
    return !named.isEmpty();
  }

  private LinkScan scan(long from, long to) {
    return new LinkScan(source, from, Math.min(to, request.scope().end()), List.of());
  }

  private int takeNames(Rows rows) {
    Chunk chunk = rows.chunk();
    var used = new BitSet();
    rows.rows().stream()
        .forEach(
            row -> {
              used.set(chunk.src()[row]);
              used.set(chunk.dst()[row]);
            });
    StringDictionary words = chunk.names();
    used.stream().forEach(word -> offer(found, words.bytes(), words.start(word), words.end(word)));
    return LinkScan.Visitor.ALL_ROWS;
  }

  private void offer(NavigableMap<byte[], String> into, byte[] name, int from, int to) {
    byte[] key = pattern.match(name, from, to);
    if (key == null || !isBelowCeiling(key) || found.containsKey(key)) {
      return;
    }
    String text = new String(name, from, to - from, UTF_8);
    bytes += unverified.remove(key) == null ? ScanMessages.bytesOf(text) : 0;
    into.put(key, text);
    while (found.size() > request.limit()
        || unverified.size() > FindNames.MAX_UNVERIFIED
        || (found.size() + unverified.size() > 1 && bytes > request.budget().replyBytes())) {
      dropHighest();
    }
  }

  private void dropHighest() {
    boolean isFound =
        unverified.isEmpty()
            || (!found.isEmpty()
                && Arrays.compareUnsigned(found.lastKey(), unverified.lastKey()) > 0);
    Map.Entry<byte[], String> highest = (isFound ? found : unverified).pollLastEntry();
    ceiling = highest.getKey();
    bytes -= ScanMessages.bytesOf(highest.getValue());
  }

  private boolean isBelowCeiling(byte[] key) {
    return ceiling == null || Arrays.compareUnsigned(key, ceiling) < 0;
  }
}
