package io.ringstream.shard.index;

import java.io.IOException;

/** Writes one file of a run again in short steps, without what only dropped links put there. */
interface IndexFileRewrite extends AutoCloseable {
  /** Does some more of the work. True once the draft has the new file. */
  boolean step() throws IOException;

  long writtenBytes();

  @Override
  void close() throws IOException;
}
