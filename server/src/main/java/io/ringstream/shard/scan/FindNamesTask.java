package io.ringstream.shard.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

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
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link FindNames}. It takes the index's runs in turn, and scans what they do not cover. A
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

  private final Set<String> unverified = new TreeSet<>();
  private long bytes;
  private boolean overflowed;

  /** Names from this key on did not fit. */
  private byte @Nullable [] ceiling;

  private long position;
  private @Nullable IndexRun run;

  /** The lowest key of that run that is still to be looked at, or null if none is. */
  private byte @Nullable [] nextKey;

  FindNamesTask(ScopedLinkSource source, FindNames request) {
    this.source = source;
    this.index = source.reader().index();
    this.request = request;
    this.pattern = new NamePattern(request.pattern());
  }

  @Override
  public boolean isDone() {
    return position >= request.scope().end();
  }

  @Override
  public void step() {
    if (run == null) {
      LinkIndex.Source next = index.sourceAt(position);
      run = next.run();
      nextKey = new byte[0];
      if (run == null) {
        var scan = scan(position, next.span().to());
        scan.step(this::takeNames);
        position = scan.position();
        return;
      }
    }
    IndexRun current = run;
    var names = new ArrayList<byte[]>();
    int atMost =
        source.includesAllOf(current) ? Math.min(STEP_KEYS, request.limit() + 1) : STEP_NAMES;
    if (!index.read(current, cursor -> listSome(cursor, atMost, names))
        || !verify(current, names)) {
      run = null;
    } else if (nextKey == null) {
      position = current.span().to();
      run = null;
    }
  }

  @Override
  public FoundNames result() {
    return new FoundNames(
        List.copyOf(found.values()),
        List.copyOf(unverified),
        isDone(),
        ceiling != null || overflowed);
  }

  private void listSome(IndexRunCursor cursor, int atMost, List<byte[]> names) throws IOException {
    int keys = 0;
    byte[] from = requireNonNull(nextKey);
    byte[] previous = null;
    for (NamePattern.Range range : pattern.ranges()) {
      boolean more =
          cursor.seek(Arrays.compareUnsigned(range.low(), from) > 0 ? range.low() : from);
      for (; more; more = cursor.next()) {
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
        if (!found.containsKey(key)) {
          names.add(SearchKeys.nameOf(key));
        }
        previous = key;
      }
    }
    nextKey = null;
  }

  /** Returns false if the run is no longer in the index. */
  private boolean verify(IndexRun current, List<byte[]> names) {
    if (source.includesAllOf(current)) {
      names.forEach(name -> offer(name, 0, name.length));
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
        offer(name, 0, name.length);
      } else if (spans.get(i).size() > MAX_SPANS) {
        if (unverified.size() < FindNames.MAX_UNVERIFIED && bytes < request.budget().replyBytes()) {
          bytes += unverified.add(text) ? ScanMessages.bytesOf(text) : 0;
        } else {
          overflowed = true;
        }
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
    used.stream().forEach(word -> offer(words.bytes(), words.start(word), words.end(word)));
    return LinkScan.Visitor.ALL_ROWS;
  }

  private void offer(byte[] name, int from, int to) {
    byte[] key = pattern.match(name, from, to);
    if (key == null || !isBelowCeiling(key) || found.containsKey(key)) {
      return;
    }
    String text = new String(name, from, to - from, UTF_8);
    found.put(key, text);
    bytes += ScanMessages.bytesOf(text);
    while (found.size() > request.limit()
        || (found.size() > 1 && bytes > request.budget().replyBytes())) {
      ceiling = found.lastKey();
      bytes -= ScanMessages.bytesOf(found.pollLastEntry().getValue());
    }
  }

  private boolean isBelowCeiling(byte[] key) {
    return ceiling == null || Arrays.compareUnsigned(key, ceiling) < 0;
  }
}
