package io.ringstream.shard.scan;

/** The work for one request, which may be stopped after any step. */
interface ScanTask<R> {
  boolean isDone();

  /** Does a few milliseconds of the work. */
  void step();

  /** Returns the reply. If the task has not finished, the reply says so. */
  R result();
}
