package io.ringstream.shard.read;

import io.ringstream.model.Chunk;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.util.List;

/** Reads and unpacks a generation's chunks. */
interface ChunkSource {
  /** Shares nothing. */
  ChunkSource DIRECT =
      (origin, span, maxLinks) -> ShardReadService.read(origin.store(), span, maxLinks);

  /** A replica's links, as they are in one epoch of the shard and after so many purged jobs. */
  record Origin(LinkStore store, int epoch, int purgedThrough) {}

  /** As {@link LinkStore#read}, but it declines if the links are missing. */
  List<StoredChunk> read(Origin origin, PositionRange span, int maxLinks);

  default Chunk unpack(StoredChunk stored) {
    return stored.chunk().unpack();
  }
}
