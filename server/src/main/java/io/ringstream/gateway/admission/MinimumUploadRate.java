package io.ringstream.gateway.admission;

/**
 * Enforces a minimum upload rate on a request body, against slow clients that tie up memory.
 *
 * <p>The more has arrived, the more must keep arriving. With a fixed minimum, a client could send
 * nearly all of a large body and then hold that memory with a trickle. An even sender always
 * passes, as long as it is done within the time limit.
 */
public final class MinimumUploadRate {
  private static final int WINDOW_TICKS = 5;
  private static final int LIMIT_TICKS = 60;
  private static final int MIN_WINDOW_BYTES = 1024;
  private static final int MIN_WINDOW_SHARE = 16;

  private int ticks;
  private long bytesBeforeWindow;

  /** Called once a tick, with all that has arrived so far. */
  public boolean keepsUp(long bytes) {
    if (++ticks % WINDOW_TICKS != 0) {
      return true;
    }
    long windowBytes = bytes - bytesBeforeWindow;
    bytesBeforeWindow = bytes;
    return ticks < LIMIT_TICKS
        && windowBytes >= Math.max(MIN_WINDOW_BYTES, bytes / MIN_WINDOW_SHARE);
  }
}
