package io.ringstream.shard.dedup;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the replicas of a shard agree on about the producers on disk: which spills were made on
 * which day of the shard's clock, and how many new names each token brought then. This and the
 * {@link SpillDigests} are all that a snapshot holds of them.
 *
 * <pre>
 * spills i32 | days i32 | for each: number i64 | first spill i32 | tokens i32 | for each: token | names i64
 * </pre>
 */
public final class ProducerCalendar {
  /** The promised week, and a day for a clock that runs fast while it is being corrected. */
  private static final int WHOLE_DAYS_KEPT = 8;

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** A token may have this many names for each that it leaves to other tokens. */
  private static final int HELD_PER_FREE = 8;

  private final Deque<Day> days = new ArrayDeque<>();
  private SpillDigests digests = SpillDigests.none(0);

  private record Day(long number, int firstSpill, Map<String, Long> namesByToken) {}

  /**
   * The spills that a lookup must cover.
   *
   * @param dayStarts the first spill of each day. A file holds one day only, and expires whole.
   */
  public record Spills(List<Integer> dayStarts, SpillDigests digests) {
    int end() {
      return digests.end();
    }

    int first() {
      return dayStarts.isEmpty() ? end() : dayStarts.getFirst();
    }
  }

  /** Returns whether a new day has begun, so that an old one may have expired. */
  public boolean advanceTo(long clockMillis) {
    long today = clockMillis / DAY_MILLIS;
    if (!days.isEmpty() && days.getLast().number() == today) {
      return false;
    }
    days.add(new Day(today, spillCount(), new TreeMap<>()));
    days.removeIf(day -> day.number() + WHOLE_DAYS_KEPT < today);
    digests = digests.from(days.getFirst().firstSpill());
    return true;
  }

  public void addSpill(long digest) {
    digests = digests.plus(digest);
  }

  public int spillCount() {
    return digests.end();
  }

  public Spills spills() {
    return new Spills(days.stream().map(Day::firstSpill).toList(), digests);
  }

  /** Counts a new name, unless it comes from the log of a release that had no calendar. */
  public void addName(String token) {
    if (!days.isEmpty()) {
      days.getLast().namesByToken().merge(token, 1L, Long::sum);
    }
  }

  public long names() {
    long names = 0;
    for (Day day : days) {
      for (long ofToken : day.namesByToken().values()) {
        names += ofToken;
      }
    }
    return names;
  }

  /** Whether the token has yet to use up its share of {@code maxNames}. */
  public boolean hasRoomFor(String token, long maxNames) {
    long held = days.stream().mapToLong(day -> day.namesByToken().getOrDefault(token, 0L)).sum();
    return held < HELD_PER_FREE * (maxNames - names());
  }

  public void write(DataOutputStream out) throws IOException {
    out.writeInt(spillCount());
    out.writeInt(days.size());
    for (Day day : days) {
      out.writeLong(day.number());
      out.writeInt(day.firstSpill());
      out.writeInt(day.namesByToken().size());
      for (var names : day.namesByToken().entrySet()) {
        out.writeUTF(names.getKey());
        out.writeLong(names.getValue());
      }
    }
  }

  public static ProducerCalendar read(DataInputStream in, long[] digests) throws IOException {
    var calendar = new ProducerCalendar();
    calendar.digests = new SpillDigests(in.readInt(), digests);
    for (int days = in.readInt(); days > 0; days--) {
      var day = new Day(in.readLong(), in.readInt(), new TreeMap<>());
      for (int tokens = in.readInt(); tokens > 0; tokens--) {
        day.namesByToken().put(in.readUTF(), in.readLong());
      }
      calendar.days.add(day);
    }
    return calendar;
  }
}
