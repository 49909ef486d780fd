package io.ringstream.shard.scan;

/** Lets a scan skip links by their times, without reading them. */
interface TimeFilter {
  TimeFilter ANY_TIME = (_, _) -> true;

  /** False if no link with a time in that range, both ends included, is wanted. */
  boolean mayWant(long earliestMillis, long latestMillis);
}
