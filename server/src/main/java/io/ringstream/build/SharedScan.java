package io.ringstream.build;

import io.ringstream.platform.loop.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the tasks that read one shard on this node level with each other, as PostgreSQL's
 * synchronized scans do, so that each finds the chunks that the first has just read. Only a view
 * waits, and never for a task that is slow, stalled or far behind.
 */
final class SharedScan {
  /** This many links stay in memory, unless their names are long. */
  private static final long LEVEL_LINKS = 32_768;

  private static final long FAR_LINKS = 4_000_000;
  private static final long SLOW_SLICE_MILLIS = 20;
  private static final int SLOW_SLICES = 3;
  private static final long STALLED_MILLIS = 500;

  private final EventLoop loop;
  private final List<Member> members = new ArrayList<>();

  SharedScan(EventLoop loop) {
    this.loop = loop;
  }

  /** {@code wake} is called when a task that had to wait should ask again. */
  Member join(int shard, boolean isView, Runnable wake) {
    var member = new Member(shard, isView, wake);
    members.add(member);
    return member;
  }

  /** One task's place in the scan of its shard. */
  final class Member {
    private final int shard;
    private final boolean isView;
    private final Runnable wake;
    private long position;
    private long askedMillis = loop.nowMillis();
    private int slowSlices;
    private boolean isWaiting;
    private boolean hasTimer;

    private Member(int shard, boolean isView, Runnable wake) {
      this.shard = shard;
      this.isView = isView;
      this.wake = wake;
    }

    /** It must be called before each slice. */
    boolean mustWait() {
      askedMillis = loop.nowMillis();
      isWaiting = isView && members.stream().anyMatch(this::waitsFor);
      if (isWaiting && !hasTimer) {
        hasTimer = true;
        loop.after(
            STALLED_MILLIS,
            () -> {
              hasTimer = false;
              wake.run();
            });
      }
      return isWaiting;
    }

    void reached(long next) {
      position = next;
      slowSlices = loop.nowMillis() - askedMillis > SLOW_SLICE_MILLIS ? slowSlices + 1 : 0;
      wakeOthers();
    }

    void stalled() {
      slowSlices = SLOW_SLICES;
    }

    /**
     * A slow view rests after each slice, so that every task gets about as much time as it does.
     */
    long restMillis() {
      return isView && slowSlices >= SLOW_SLICES
          ? (loop.nowMillis() - askedMillis) * (members.size() - 1)
          : 0;
    }

    void leave() {
      members.remove(this);
      wakeOthers();
    }

    private void wakeOthers() {
      members.stream().filter(other -> other.isWaiting).forEach(other -> other.wake.run());
    }

    private boolean waitsFor(Member other) {
      long lead = position - other.position;
      return other.shard == shard
          && lead >= LEVEL_LINKS
          && lead < FAR_LINKS
          && other.slowSlices < SLOW_SLICES
          && askedMillis - other.askedMillis < STALLED_MILLIS;
    }
  }
}
