package io.ringstream.platform.loop;

/** Counts events in this second and the last. Any thread may call. */
public final class RecentRate {
  private long second;
  private int inThisSecond;
  private int inLastSecond;

  /** Counts one more event, and returns how many there are a second. */
  public synchronized int count(long nowMillis) {
    long now = Math.floorDiv(nowMillis, 1000);
    if (now > second || now < second - 1) {
      inLastSecond = now == second + 1 ? inThisSecond : 0;
      inThisSecond = 0;
      second = now;
    }
    return Math.max(++inThisSecond, inLastSecond);
  }
}
