package io.ringstream.shard.read;

import io.ringstream.model.PackedChunk;
import io.ringstream.shard.protocol.ShardMessages.Export;
import java.util.List;

/**
 * Reads a local replica's links as they were at a backup's watermark, muted ones too. Each call
 * reads the start of the request's range. It may take long, so it needs a thread of its own.
 */
public interface BackupSource {
  /** The surviving links before the position {@code reached}, and the position of each. */
  record Links(long reached, long[] positions, List<PackedChunk> chunks) {}

  /**
   * The positions of the surviving links before {@code reached}, and the tags they have gained.
   *
   * @param tagBytes the text of all their tags, old and new, counted for each link
   */
  record Survivors(long reached, long[] positions, List<Tagged> tagged, long tagBytes) {}

  /** The links to which the tagging with that number has added its tag. */
  record Tagged(int tagging, String tag, long[] positions) {}

  Links links(Export request);

  /** Leaves out the taggings up to the number {@code knownTaggings}. */
  Survivors survivors(Export request, int knownTaggings);
}
