package io.ringstream.shard.read;

import io.ringstream.model.Chunk;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds links of as many different days as it can in a shard, by binary search. A sample of slices
 * misses days with few links, such as a whole history before a huge flood. But links are stored in
 * the order of their arrival, so a missed day lies between two chunks whose days are far apart.
 */
final class DaySearch {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final int READS_BY_ARRIVAL = 96;

  /** An import arrives on one day, and is usually in the order of its times. */
  private static final int READS_BY_TIME = 32;

  private final LinkStore store;
  private final List<Gap> gaps = new ArrayList<>();
  private final Map<List<Days>, PositionRange> found = new HashMap<>();

  private record Days(long arrival, long time) {
    static Days of(Chunk links, int row) {
      return new Days(
          Math.floorDiv(links.receivedMillis()[row], DAY_MILLIS),
          Math.floorDiv(links.timeMillis()[row], DAY_MILLIS));
    }
  }

  /** Positions that have not been read, and the links on each side, unless the shard ends there. */
  private record Gap(@Nullable Days before, long from, long to, @Nullable Days after) {
    long days(ToLongFunction<Days> day) {
      return before == null || after == null
          ? Long.MAX_VALUE
          : Math.abs(day.applyAsLong(after) - day.applyAsLong(before));
    }

    long nextRead() {
      return before == null ? from : from + (to - from) / 2;
    }
  }

  private DaySearch(LinkStore store) {
    this.store = store;
  }

  /**
   * The spans of the chunks that it found before {@code end}, in order. Each begins with a link.
   */
  static List<PositionRange> chunksBefore(LinkStore store, long end) {
    var search = new DaySearch(store);
    search.add(new Gap(null, 0, end, null));
    search.splitLongestGaps(Days::arrival, READS_BY_ARRIVAL);
    search.splitLongestGaps(Days::time, READS_BY_TIME);
    return search.found.values().stream()
        .sorted(Comparator.comparingLong(PositionRange::from))
        .toList();
  }

  private void splitLongestGaps(ToLongFunction<Days> day, int reads) {
    for (int i = 0; i < reads && !gaps.isEmpty(); i++) {
      Gap longest = Collections.max(gaps, Comparator.comparingLong(gap -> gap.days(day)));
      if (longest.days(day) <= 1) {
        return;
      }
      gaps.remove(longest);
      split(longest);
    }
  }

  private void split(Gap gap) {
    long at = gap.nextRead();
    StoredChunk stored = ShardReadService.read(store, new PositionRange(at, gap.to()), 1).getLast();
    long[] positions = stored.positions();
    int first = ReadFilter.rowsBefore(positions, gap.from());
    int end = ReadFilter.rowsBefore(positions, gap.to());
    if (first == end) {
      add(new Gap(gap.before(), gap.from(), at, gap.after()));
      add(new Gap(gap.before(), stored.to(), gap.to(), gap.after()));
      return;
    }
    Chunk links = stored.chunk().unpack();
    List<Days> days = List.of(Days.of(links, first), Days.of(links, end - 1));
    found.putIfAbsent(days, new PositionRange(positions[first], positions[end - 1] + 1));
    add(new Gap(gap.before(), gap.from(), Math.min(at, stored.from()), days.getFirst()));
    add(new Gap(days.getLast(), stored.to(), gap.to(), gap.after()));
  }

  private void add(Gap gap) {
    if (gap.from() < gap.to()) {
      gaps.add(gap);
    }
  }
}
