package io.ringstream.shard.state;

import io.ringstream.controller.protocol.WatermarkRange;
import io.ringstream.model.Batch;
import io.ringstream.shard.dedup.ProducerArchive;
import io.ringstream.shard.dedup.ProducerCalendar;
import io.ringstream.shard.dedup.ProducerRecord;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Deduplicates retries, which makes saving idempotent. It holds a shard's recent producers in
 * memory, and <i>spills</i> the longest idle to the {@link ProducerArchive}. A producer that sends
 * again comes back whole, through the log, so one that is in memory needs no look at the disk.
 *
 * <pre>
 * -1 i64 | {@link ProducerCalendar} | next spill of the idle i64 | clock i64 | producers i32 | {@link RememberedProducer} …
 * </pre>
 *
 * Before release 0.3, a table began at its clock, which is never negative.
 */
public final class ProducerDedupTable {
  /**
   * One entry ages the producers by this much at most, so not even a jump of a leader's monotonic
   * clock can expire them.
   */
  public static final long MAX_ELAPSED_MILLIS = Duration.ofMinutes(10).toMillis();

  private static final long HAS_CALENDAR = -1;

  /**
   * This often, the producers that have been idle this long are spilled, to keep snapshots small.
   */
  private static final long IDLE_MILLIS = Duration.ofHours(6).toMillis();

  /** More than one entry can add, so one spill for each entry keeps the table within its limit. */
  private static final long MAX_SPILL_BYTES = 5 << 18;

  private static final long WEEK_MILLIS = Duration.ofDays(7).toMillis();
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  private final Map<String, RememberedProducer> byName = new HashMap<>();
  private final TreeMap<Long, RememberedProducer> awaitingWatermarkByEnd = new TreeMap<>();
  private ProducerCalendar calendar = new ProducerCalendar();
  private long heapBytes;
  private long clockMillis;
  private long nextIdleSpillMillis;

  /** Whether the entry being applied may treat a producer that is not in memory as new. */
  private boolean absentMeansNew;

  private volatile long names;
  private volatile long recentHeapBytes;

  /** What the table took at the end of the last entry. It never blocks. */
  public long recentHeapBytes() {
    return recentHeapBytes;
  }

  /** How many new producers the shard has accepted in its last nine days. It never blocks. */
  public long names() {
    return names;
  }

  /** Returns the result of an earlier attempt of this batch, or null if memory holds none. */
  public synchronized @Nullable AppendResult recall(Batch.Origin origin) {
    RememberedProducer producer = byName.get(origin.producer());
    return producer == null ? null : producer.recall(origin);
  }

  synchronized boolean holds(String producer) {
    return byName.containsKey(producer);
  }

  synchronized Optional<Long> newestSequence(String producer) {
    return Optional.ofNullable(byName.get(producer)).map(RememberedProducer::newest);
  }

  synchronized boolean hasRoomFor(String producer, long maxNames) {
    // A shipper's request is saved without its name too, so it leaves half of the room to others.
    return calendar.hasRoomFor(
        Batch.Origin.tokenOf(producer), Batch.Origin.isOfIds(producer) ? maxNames / 2 : maxNames);
  }

  synchronized int spillCount() {
    return calendar.spillCount();
  }

  synchronized ProducerCalendar.Spills spills() {
    return calendar.spills();
  }

  /**
   * Begins to apply an entry. The clock advances by the time that leaders have measured between
   * entries, so the time of day has no effect on it.
   */
  synchronized void beginEntry(
      long elapsedMillis, ProducerLookups lookups, ProducerArchive archive) {
    clockMillis += Math.clamp(elapsedMillis, 0, MAX_ELAPSED_MILLIS);
    if (calendar.advanceTo(clockMillis)) {
      names = calendar.names();
      archive.require(calendar.spills());
    }
    absentMeansNew = lookups.spillCount() == calendar.spillCount();
    if (absentMeansNew) {
      for (ProducerRecord producer : lookups.returning()) {
        if (!byName.containsKey(producer.name())) {
          add(new RememberedProducer(producer, clockMillis));
        }
      }
    }
  }

  /**
   * Begins to replay an entry that a release before 0.3 logged. It must store the same links as it
   * did then, so producers are forgotten at the same moments.
   */
  synchronized void beginEarlierEntry(long elapsedMillis, int shards) {
    boolean sweep = (clockMillis + elapsedMillis) / HOUR_MILLIS > clockMillis / HOUR_MILLIS;
    clockMillis += elapsedMillis;
    absentMeansNew = true;
    if (sweep) {
      byName.values().stream()
          .filter(producer -> clockMillis - producer.lastSeenMillis() > (shards + 1) * WEEK_MILLIS)
          .toList()
          .forEach(this::remove);
    }
  }

  /** Returns null if a batch of the entry is to be saved, and otherwise its result. */
  synchronized @Nullable AppendResult decide(Batch.Origin origin) {
    return absentMeansNew || holds(origin.producer())
        ? recall(origin)
        : new AppendResult.Incomplete();
  }

  synchronized void remember(Batch.Origin origin, long end) {
    RememberedProducer producer = byName.get(origin.producer());
    if (producer == null) {
      producer =
          new RememberedProducer(new ProducerRecord(origin.producer(), new long[0]), clockMillis);
      add(producer);
      calendar.addName(Batch.Origin.tokenOf(origin.producer()));
      names = calendar.names();
    }
    heapBytes -= producer.outcomeBytes();
    producer.remember(origin, end, clockMillis);
    heapBytes += producer.outcomeBytes();
    awaitingWatermarkByEnd.put(end, producer);
  }

  synchronized void assignWatermark(WatermarkRange range) {
    Map<Long, RememberedProducer> covered =
        awaitingWatermarkByEnd.subMap(range.from(), false, range.to(), true);
    covered.forEach((end, producer) -> producer.assignWatermark(end, range.watermark()));
    covered.clear();
  }

  /** Ends an entry, with one spill if the table is too large or the idle producers are due. */
  synchronized void endEntry(long tableBytes, ProducerArchive archive) {
    recentHeapBytes = heapBytes;
    boolean isTooLarge = heapBytes > tableBytes;
    if (isTooLarge || clockMillis >= nextIdleSpillMillis) {
      List<ProducerRecord> leaving =
          takeLongestIdle(isTooLarge ? tableBytes - tableBytes / 16 : tableBytes);
      if (!leaving.isEmpty()) {
        calendar.addSpill(archive.write(calendar.spillCount(), leaving));
        archive.require(calendar.spills());
      }
    }
  }

  synchronized void write(DataOutputStream out) throws IOException {
    out.writeLong(HAS_CALENDAR);
    calendar.write(out);
    out.writeLong(nextIdleSpillMillis);
    out.writeLong(clockMillis);
    out.writeInt(byName.size());
    for (RememberedProducer producer : byName.values()) {
      producer.write(out);
    }
  }

  synchronized void clear() {
    byName.clear();
    awaitingWatermarkByEnd.clear();
    calendar = new ProducerCalendar();
    heapBytes = 0;
    clockMillis = 0;
    nextIdleSpillMillis = 0;
    names = 0;
  }

  synchronized void read(DataInputStream in, long[] spillDigests) throws IOException {
    clear();
    clockMillis = in.readLong();
    if (clockMillis == HAS_CALENDAR) {
      calendar = ProducerCalendar.read(in, spillDigests);
      names = calendar.names();
      nextIdleSpillMillis = in.readLong();
      clockMillis = in.readLong();
    }
    for (int left = in.readInt(); left > 0; left--) {
      RememberedProducer producer = RememberedProducer.read(in);
      add(producer);
      for (long end : producer.endsWithoutWatermark()) {
        awaitingWatermarkByEnd.put(end, producer);
      }
    }
  }

  /**
   * Removes the idle producers, and more until only {@code keptBytes} are left, as far as one spill
   * goes. A producer stays while one of its batches waits for a watermark.
   */
  private List<ProducerRecord> takeLongestIdle(long keptBytes) {
    var leaving = new ArrayList<ProducerRecord>();
    long fileBytes = 0;
    // Few of them leave, so a heap takes less time than a sort.
    var longestIdle = new PriorityQueue<>(RememberedProducer.LONGEST_IDLE_FIRST);
    longestIdle.addAll(byName.values());
    while (!longestIdle.isEmpty()) {
      RememberedProducer producer = longestIdle.remove();
      if (heapBytes <= keptBytes && clockMillis - producer.lastSeenMillis() < IDLE_MILLIS) {
        break;
      }
      if (fileBytes >= MAX_SPILL_BYTES) {
        return leaving;
      }
      if (producer.endsWithoutWatermark().length == 0) {
        remove(producer);
        leaving.add(producer.toRecord());
        fileBytes += leaving.getLast().fileBytes();
      }
    }
    nextIdleSpillMillis = clockMillis + IDLE_MILLIS;
    return leaving;
  }

  private void add(RememberedProducer producer) {
    byName.put(producer.name(), producer);
    heapBytes += producer.heapBytes();
  }

  private void remove(RememberedProducer producer) {
    byName.remove(producer.name());
    heapBytes -= producer.heapBytes();
  }
}
