package io.ringstream.watch;

import io.ringstream.api.Watch;
import java.util.Objects;

/** Estimates the heap that watches take on a node which leads the controller and has shards. */
public final class WatchMemory {
  /** Alerts cannot be refused, so room for a full log is always set aside. */
  public static final long ALERT_BYTES = AlertLog.MAX_BYTES;

  /** A name's chain, buckets and filter bits in the shards' table. */
  private static final long TABLE_BYTES_PER_NAME = 16;

  /** A name's label and its place in a pass, for both generations during a job. */
  private static final long MATCHER_BYTES_PER_NAME = 200;

  private static final long BYTES_PER_PAIR = Long.BYTES + Integer.BYTES;

  /** In the committed state, in a pass and in a log entry. */
  private static final long BYTES_PER_MARK = 100;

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
    ListPatterns patterns = ListPatterns.of(lists);
    PackedNameList scanned = lists.readsLinks() ? lists.a() : patterns.all();
    return stored
        + (lists.readsLinks() ? 0 : bytesOf(scanned))
        + bytesOf(scanned)
        + TABLE_BYTES_PER_NAME * scanned.size()
        + patterns.tableBytes()
        + (lists.readsLinks() ? 0 : MATCHER_BYTES_PER_NAME * lists.names())
        + (lists.isOnGroups() ? 2 * stored : 0)
        + (lists.isOnLargeGroups() ? BYTES_PER_MARK * Watch.MAX_LARGE_GROUPS : 0)
        + BYTES_PER_PAIR * Objects.requireNonNullElse(lists.maxAlerts(), 0);
  }

  private static long bytesOf(PackedNameList names) {
    return names.utf8().length + (long) Integer.BYTES * names.size();
  }
}
