package io.ringstream.platform.disk;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * The reads, writes and syncs that this process has under way on the node's own disk. A thread in a
 * call that hangs can neither be interrupted nor report it, so another thread times them here.
 */
public final class DiskCalls {
  /** A sound disk that is busy may take this long to sync a large file. */
  private static final long SYNCED_BYTES_PER_SECOND = 4 << 20;

  private static final int MAX_GRACE_SECONDS = 120;
  private static final Set<Call> RUNNING = ConcurrentHashMap.newKeySet();
  private static final ScopedValue<Boolean> ON_ANOTHER_DISK = ScopedValue.newInstance();

  private DiskCalls() {}

  /** One call, which lasts until it is closed. */
  public static final class Call implements AutoCloseable {
    private final Thread thread = Thread.currentThread();
    private final int graceSeconds;

    private Call(int graceSeconds) {
      this.graceSeconds = graceSeconds;
    }

    @Override
    public void close() {
      RUNNING.remove(this);
    }
  }

  /** Counts ticks and reads no clock, so that a pause of the whole process counts as nothing. */
  public static final class Timer {
    private final Predicate<Thread> isWatched;
    private Map<Call, Integer> seconds = Map.of();

    public Timer() {
      this(_ -> true);
    }

    public Timer(Predicate<Thread> isWatched) {
      this.isWatched = isWatched;
    }

    /** Call it once a second. Returns the seconds that the longest running call has taken. */
    public int tick() {
      var next = new HashMap<Call, Integer>();
      int longest = 0;
      for (Call call : RUNNING) {
        if (isWatched.test(call.thread)) {
          int taken = seconds.getOrDefault(call, -1) + 1;
          next.put(call, taken);
          longest = Math.max(longest, taken - call.graceSeconds);
        }
      }
      seconds = next;
      return longest;
    }
  }

  public static Call begin() {
    return beginSyncOf(0);
  }

  /** The time that so many bytes may rightly take does not count. */
  static Call beginSyncOf(long bytes) {
    var call = new Call(Math.clamp(bytes / SYNCED_BYTES_PER_SECOND, 0, MAX_GRACE_SECONDS));
    if (!ON_ANOTHER_DISK.isBound()) {
      RUNNING.add(call);
    }
    return call;
  }

  /** Runs work whose calls say nothing about the node's disk, such as those to a shared folder. */
  public static void onAnotherDisk(Runnable work) {
    ScopedValue.where(ON_ANOTHER_DISK, true).run(work);
  }
}
