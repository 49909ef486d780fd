package io.ringstream.shard.state;

import io.ringstream.api.Code;

/** The result of appending a batch to a shard. */
public sealed interface AppendResult {
  /** The batch is stored up to that position, but the shard does not know its watermark yet. */
  record Stored(long end) implements AppendResult {}

  record Stamped(long watermark) implements AppendResult {}

  record Refused(Code code, String why) implements AppendResult {}

  /** Not all of the batch's fragments are in the log, or not yet. */
  record Incomplete() implements AppendResult {}
}
