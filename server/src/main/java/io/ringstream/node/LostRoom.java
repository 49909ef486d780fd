package io.ringstream.node;

import java.time.Duration;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Measures how much of a node's room other programs have taken within the last day. That room is
 * the size of its folder and all that it could add.
 */
final class LostRoom {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final int HOURS = 24;

  private final LongSupplier folderBytes;
  private final long limitBytes;
  private final NavigableMap<Long, Long> mostByHour = new TreeMap<>();
  private long unusedAtCount;
  private long roomBytes;

  LostRoom(LongSupplier folderBytes, long limitBytes) {
    this.folderBytes = folderBytes;
    this.limitBytes = limitBytes;
  }

  /** Less than a margin counts as none. The folder is counted only if the disk has changed much. */
  synchronized long bytes(long nowMillis, long unusedBytes, long marginBytes) {
    long hour = Math.floorDiv(nowMillis, HOUR_MILLIS);
    if (!mostByHour.containsKey(hour) || Math.abs(unusedBytes - unusedAtCount) > marginBytes / 2) {
      unusedAtCount = unusedBytes;
      roomBytes = Math.min(limitBytes, unusedBytes + folderBytes.getAsLong());
      mostByHour.merge(hour, roomBytes, Math::max);
      mostByHour.headMap(hour - HOURS).clear();
    }
    long lost = Collections.max(mostByHour.values()) - roomBytes;
    return lost > marginBytes ? lost : 0;
  }
}
