package io.ringstream.platform.raft;

/**
 * Decides when a leader begins its next log entry. Entries keep a least distance. If a recent one
 * served many requests, that distance is longer, and longer still on a node that is short of CPU.
 * And the first request after a lull is then likely to begin another burst, so it lingers for the
 * rest. PostgreSQL's {@code commit_delay} and {@code commit_siblings} do the same.
 */
public final class AppendPacer {
  static final long LINGER_MILLIS = 25;
  static final long BUSY_INTERVAL_MILLIS = 60;
  static final long STRAINED_INTERVAL_MILLIS = 140;
  static final long RECENT_MILLIS = 500;

  private long intervalMillis;
  private final int manyRequests;
  private long appendedMillis = Long.MIN_VALUE / 2;
  private long servedManyMillis = Long.MIN_VALUE / 2;
  private long lingerUntilMillis = Long.MIN_VALUE / 2;

  public AppendPacer(long intervalMillis, int manyRequests) {
    this.intervalMillis = intervalMillis;
    this.manyRequests = manyRequests;
  }

  public void setInterval(long millis) {
    intervalMillis = millis;
  }

  /** A request has arrived, and no other waits. */
  public void noteFirstRequest(long nowMillis) {
    if (isBusy(nowMillis)) {
      lingerUntilMillis = nowMillis + LINGER_MILLIS;
    }
  }

  public void noteAppend(long nowMillis, int requests) {
    appendedMillis = nowMillis;
    if (requests >= manyRequests) {
      servedManyMillis = nowMillis;
    }
  }

  public long delayMillis(long nowMillis, boolean isShortOfCpu) {
    long busyMillis = isShortOfCpu ? STRAINED_INTERVAL_MILLIS : BUSY_INTERVAL_MILLIS;
    long interval = Math.max(intervalMillis, isBusy(nowMillis) ? busyMillis : 0);
    return Math.max(0, Math.max(appendedMillis + interval, lingerUntilMillis) - nowMillis);
  }

  private boolean isBusy(long nowMillis) {
    return nowMillis - servedManyMillis < RECENT_MILLIS;
  }
}
