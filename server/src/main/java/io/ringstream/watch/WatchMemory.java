package io.ringstream.watch;

import com.google.common.collect.MapMaker;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Estimates the heap that watches take on a node which leads the controller and has shards. */
public final class WatchMemory {
  /** Alerts cannot be refused, so room for a full log is always set aside. */
  public static final long ALERT_BYTES = AlertLog.MAX_BYTES;

  /** A name's chain, buckets and filter bits in the shards' table. */
  private static final long TABLE_BYTES_PER_NAME = 16;

  /** Up to two ranges of keys, apart from the text in them. */
  private static final long BYTES_PER_PATTERN = 240;

  /** A name's label and its place in a pass, for both generations during a job. */
  private static final long MATCHER_BYTES_PER_NAME = 200;

  private static final long BYTES_PER_PAIR = Long.BYTES + Integer.BYTES;

  /** Finding a list's patterns reads every name, and the sum is asked for often. */
  private static final Map<PackedNameList, Long> PATTERN_BYTES =
      new MapMaker().weakKeys().makeMap();

  private WatchMemory() {}

  /** Of all watches, with their alerts. */
  public static long bytesOf(WatchState state) {
    return ALERT_BYTES
        + state.watches().values().stream()
            .mapToLong(watch -> bytesOf(watch.listsAsCounted()))
            .sum();
  }

  public static long bytesOf(WatchLists lists) {
    long stored = lists.bytes() + (long) Integer.BYTES * lists.names();
    if (!lists.readsLinks()) {
      return stored + MATCHER_BYTES_PER_NAME * lists.names();
    }
    PackedNameList names = lists.a();
    long atShards = names.utf8().length + (Integer.BYTES + TABLE_BYTES_PER_NAME) * names.size();
    return stored
        + atShards
        + PATTERN_BYTES.computeIfAbsent(names, WatchMemory::bytesOfPatterns)
        + BYTES_PER_PAIR * Objects.requireNonNullElse(lists.maxAlerts(), 0);
  }

  private static long bytesOfPatterns(PackedNameList names) {
    return names.likePatterns().mapToLong(index -> bytesOfPattern(names, index)).sum();
  }

  /** Both ends of a range hold the text, and a pattern with capitals has two spellings. */
  private static long bytesOfPattern(PackedNameList names, int index) {
    String text = names.get(index);
    long bytes = BYTES_PER_PATTERN + 2L * (names.ends()[index] - names.start(index));
    return text.equals(text.toLowerCase(Locale.ROOT)) ? bytes : 2 * bytes;
  }
}
