package io.ringstream.shard.scan;

/** The work for one request, which may be stopped after any step. */
interface ScanTask<R> {
  boolean isDone();

  /** Does a few milliseconds of the work. */
  void step();

  /** The reply, which says so if the work is not done. */
  R result();
}
