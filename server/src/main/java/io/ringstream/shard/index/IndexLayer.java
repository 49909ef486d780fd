package io.ringstream.shard.index;

/**
 * The two files of a run. Late links are indexed apart, so that a cut by time changes only the
 * small file of each young run.
 */
public enum IndexLayer {
  MAIN,
  LATE
}
