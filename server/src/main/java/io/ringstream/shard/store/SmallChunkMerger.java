package io.ringstream.shard.store;

import io.ringstream.model.Chunk;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.model.PackedChunk;
import java.util.Arrays;
import java.util.function.Consumer;

/** Merges runs of small consecutive chunks into full ones, and passes the rest on untouched. */
final class SmallChunkMerger {
  /** Below this, chunks take less room together than apart. See journal/segments.md. */
  static final int SMALL_CHUNK_LINKS = 256;

  private final Consumer<StoredChunk> out;
  private final ChunkBuilder builder = new ChunkBuilder();
  private final long[] positions = new long[Chunk.MAX_LINKS];
  private long passedOn;
  private long received;

  SmallChunkMerger(long from, Consumer<StoredChunk> out) {
    this.out = out;
    passedOn = from;
    received = from;
  }

  void add(StoredChunk chunk) {
    if (chunk.from() != received) {
      throw new IllegalArgumentException("Chunk " + chunk.span() + " does not follow " + received);
    }
    if (chunk.links() >= SMALL_CHUNK_LINKS) {
      flush();
      out.accept(chunk);
      passedOn = chunk.to();
    } else if (chunk.links() > 0) {
      gather(chunk.chunk().unpack(), chunk.positions());
    }
    received = chunk.to();
  }

  void flush() {
    if (passedOn < received) {
      passOn(received);
    }
  }

  private void gather(Chunk links, long[] positionOfRow) {
    for (int row = 0; row < links.size(); row++) {
      if (builder.isFull()) {
        passOn(positionOfRow[row]);
      }
      positions[builder.size()] = positionOfRow[row];
      builder.add(links, row);
    }
  }

  private void passOn(long to) {
    long[] gathered = Arrays.copyOf(positions, builder.size());
    out.accept(
        StoredChunk.of(new PositionRange(passedOn, to), gathered, PackedChunk.of(builder.take())));
    passedOn = to;
  }
}
