package io.ringstream.shard.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.Zstd;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.ringstream.model.Chunk;
import io.ringstream.model.LinkAddress;
import io.ringstream.model.StringDictionary;
import io.ringstream.model.search.SingleAddresses;
import io.ringstream.shard.read.WatermarkLinkReader.Rows;
import io.ringstream.shard.scan.ScanMessages.FindWatchedNames;
import io.ringstream.shard.scan.ScanMessages.FoundWatchedNames;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.watch.PackedNameList;
import io.ringstream.watch.Sighting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link FindWatchedNames}. The same lists are asked about several times a second, so the
 * node keeps those of the last request. The limits on watches bound their size.
 */
final class WatchedNameScans {
  /** A run of the index yields nothing until all names are looked up, which must fit one step. */
  private static final int MAX_INDEXED_NAMES = 4_096;

  /** Looking a name up in the index costs about as much as reading this many links. */
  private static final long LINKS_PER_LOOKUP = 64;

  private final Map<Long, PackedNameList> lists = new HashMap<>();
  private long[] listIds = new long[0];
  private @Nullable WatchedNameTable table;

  ScanTask<FoundWatchedNames> task(ScopedLinkSource source, FindWatchedNames request) {
    long[] ids = request.listIds();
    if (table == null || !Arrays.equals(listIds, ids)) {
      table = null;
      listIds = ids;
      lists.keySet().retainAll(Arrays.stream(ids).boxed().collect(Collectors.toSet()));
      request.sent().forEach(list -> lists.computeIfAbsent(list.id(), _ -> list.names()));
      int[] missing =
          IntStream.range(0, ids.length).filter(i -> !lists.containsKey(ids[i])).toArray();
      if (missing.length > 0) {
        return new RequestForLists(new FoundWatchedNames(List.of(), request.from(), missing));
      }
      table =
          new WatchedNameTable(
              source.reader().seed(),
              Arrays.stream(ids).mapToObj(id -> requireNonNull(lists.get(id))).toList());
    }
    // A replica that lacks the newest links declines now, and not after it has read all others.
    long end = request.scope().end();
    source.reader().read(new PositionRange(end - 1, end), 1);
    return new Task(
        new ScopedLinkSource(source.reader().after(request.jobsThrough()), source.scope(), null, 1),
        request,
        table);
  }

  private record RequestForLists(FoundWatchedNames result) implements ScanTask<FoundWatchedNames> {
    @Override
    public boolean isDone() {
      return true;
    }

    @Override
    public void step() {}
  }

  private static final class Task implements ScanTask<FoundWatchedNames> {
    private final FindWatchedNames request;
    private final WatchedNameTable table;
    private final BitSet wanted;
    private final BitSet eachNeighbor;
    private final BitSet eachEntity;
    private final BitSet atAnySite;
    private final boolean wantsPatterns;
    private final HashFunction fingerprints;
    private final LinkScan scan;
    private final Set<Pair> pairs = new HashSet<>();
    private final List<Sighting> sightings = new ArrayList<>();
    private long bytes;

    private record Pair(int name, String neighbor) {}

    Task(ScopedLinkSource source, FindWatchedNames request, WatchedNameTable table) {
      this.request = request;
      this.table = table;
      wanted =
          BitSet.valueOf(
              Zstd.decompress(
                  request.wanted(), Math.toIntExact(Zstd.getFrameContentSize(request.wanted()))));
      eachNeighbor = BitSet.valueOf(request.eachNeighbor());
      eachEntity =
          request.eachEntity() == null ? new BitSet() : BitSet.valueOf(request.eachEntity());
      atAnySite = request.atAnySite() == null ? new BitSet() : BitSet.valueOf(request.atAnySite());
      wantsPatterns = table.hasPatternAmong(wanted);
      fingerprints = Hashing.sipHash24(source.reader().seed(), ~source.reader().seed());
      long end = request.scope().end();
      boolean usesIndex =
          !wantsPatterns
              && wanted.cardinality()
                  <= Math.min(MAX_INDEXED_NAMES, (end - request.from()) / LINKS_PER_LOOKUP)
              && wanted.stream().noneMatch(name -> table.matchesAtAnySite(name, atAnySite));
      scan =
          new LinkScan(
              source,
              request.from(),
              end,
              usesIndex
                  ? List.of(source.table(wanted.stream().mapToObj(table::name).toList()))
                  : List.of());
    }

    @Override
    public boolean isDone() {
      return scan.isDone() || wanted.isEmpty() || isFull();
    }

    @Override
    public void step() {
      long from = scan.position();
      while (scan.position() == from) {
        scan.step(this::take);
      }
    }

    @Override
    public FoundWatchedNames result() {
      return new FoundWatchedNames(
          sightings, wanted.isEmpty() ? request.scope().end() : scan.position(), new int[0]);
    }

    private boolean isFull() {
      return bytes >= request.budget().replyBytes();
    }

    private int take(Rows rows) {
      Chunk chunk = rows.chunk();
      int[][] matches = match(chunk.names());
      BitSet live = matches.length == 0 ? new BitSet() : rows.rows();
      for (int row = live.nextSetBit(0); row >= 0; row = live.nextSetBit(row + 1)) {
        if (isFull()) {
          return row;
        }
        note(matches[chunk.src()[row]], rows, row, chunk.src()[row], chunk.dst()[row]);
        note(matches[chunk.dst()[row]], rows, row, chunk.dst()[row], chunk.src()[row]);
      }
      return LinkScan.Visitor.ALL_ROWS;
    }

    /** For each word, null or the wanted names that it matches. Empty if no word matches any. */
    private int[][] match(StringDictionary words) {
      int[][] matches = new int[0][];
      var names = new ArrayList<Integer>();
      IntConsumer collect =
          name -> {
            if (wanted.get(name)) {
              names.add(name);
            }
          };
      for (int word = 0; word < words.size(); word++) {
        table.forEachEqual(words.bytes(), words.start(word), words.end(word), collect);
        if (!atAnySite.isEmpty()) {
          table.forEachAtAnySite(
              words.bytes(), words.start(word), words.end(word), atAnySite, collect);
        }
        if (wantsPatterns) {
          table.patterns().forEachMatch(words.bytes(), words.start(word), words.end(word), collect);
        }
        if (!names.isEmpty()) {
          matches = matches.length == 0 ? new int[words.size()][] : matches;
          matches[word] = Ints.toArray(names);
          names.clear();
        }
      }
      return matches;
    }

    private void note(int @Nullable [] names, Rows rows, int row, int end, int otherEnd) {
      if (names == null) {
        return;
      }
      long link = LinkAddress.of(request.scope().shard(), rows.positions()[row]);
      for (int name : names) {
        if (eachEntity.get(table.listOf(name))) {
          String entity = rows.chunk().names().text(end);
          boolean isListed = atAnySite.get(table.listOf(name)) && entity.equals(table.name(name));
          if (!isListed && pairs.add(new Pair(name, entity))) {
            add(new Sighting(name, entity, 0, link));
          }
        } else if (eachNeighbor.get(table.listOf(name))) {
          notePair(name, rows.chunk().names().text(otherEnd), link);
        } else if (wanted.get(name)) {
          wanted.clear(name);
          add(new Sighting(name, null, 0, link));
        }
      }
    }

    private void notePair(int name, String neighbor, long link) {
      if (pairs.add(new Pair(name, neighbor))) {
        long pair = fingerprint(table.name(name), neighbor);
        String whole =
            request.joinsSpellings() ? SingleAddresses.wholeName(table.name(name)) : null;
        long same = whole == null ? 0 : fingerprint(whole, neighbor);
        if (request.pairs().mayHave(pair) || (whole != null && request.pairs().mayHave(same))) {
          add(new Sighting(name, neighbor, pair, link, same));
        } else {
          pairs.remove(new Pair(name, neighbor));
        }
      }
    }

    /** No name has a line break. */
    private long fingerprint(String name, String neighbor) {
      return fingerprints.hashString(name + "\n" + neighbor, UTF_8).asLong();
    }

    private void add(Sighting sighting) {
      sightings.add(sighting);
      bytes += sighting.bytes();
    }
  }
}
