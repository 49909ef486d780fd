package io.ringstream.shard;

import io.ringstream.api.Code;

/** What became of a batch. */
sealed interface Outcome {
  /** It is stored up to that position, but the shard does not know its watermark yet. */
  record Stored(long end) implements Outcome {}

  record Stamped(long watermark) implements Outcome {}

  record Refused(Code code, String why) implements Outcome {}

  /** Not all of its pieces are in the log, or not yet. */
  record Incomplete() implements Outcome {}
}
