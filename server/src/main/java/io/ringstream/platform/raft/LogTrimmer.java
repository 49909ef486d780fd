package io.ringstream.platform.raft;

import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Trims a log, but not ahead of a follower that has only just stalled. That follower would get a
 * snapshot without the entries' data, while its group still counts on it as a copy.
 *
 * @param syncedByFollowers the last index of each follower that is to be spared
 */
record LogTrimmer(
    LongSupplier firstIndex,
    LongConsumer trim,
    Supplier<Collection<Long>> syncedByFollowers,
    LongFunction<Executor> afterMillis) {
  /** In all, longer than {@link ReplicatedLog#FOLLOWER_PATIENCE_MILLIS} and a report take. */
  private static final int LOOKS = 20;

  private static final long LOOK_EVERY_MILLIS = ReplicatedLog.FOLLOWER_PATIENCE_MILLIS / 12;

  LogTrimmer(RaftLog log, Supplier<Collection<Long>> syncedByFollowers) {
    this(
        log::getStartIndex,
        log::purge,
        syncedByFollowers,
        millis -> CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS));
  }

  void trimThrough(long index, long delayMillis) {
    trimThrough(index, delayMillis, LOOKS);
  }

  private void trimThrough(long index, long delayMillis, int looksLeft) {
    if (delayMillis > 0) {
      CompletableFuture.runAsync(
          () -> trimThrough(index, 0, looksLeft), afterMillis.apply(delayMillis));
    } else if (looksLeft > 0 && isNeeded(index)) {
      trimThrough(index, LOOK_EVERY_MILLIS, looksLeft - 1);
    } else {
      trim.accept(index);
    }
  }

  /** A follower that is behind the log's start needs a snapshot anyway. */
  private boolean isNeeded(long index) {
    return syncedByFollowers.get().stream()
        .anyMatch(synced -> synced < index && synced + 1 >= firstIndex.getAsLong());
  }
}
