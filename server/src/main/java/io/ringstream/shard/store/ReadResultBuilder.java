package io.ringstream.shard.store;

import io.ringstream.platform.disk.CorruptFileException;
import java.util.ArrayList;
import java.util.List;

/** The chunks gathered for one read, which may come from several segments. */
final class ReadResultBuilder {
  private static final int MAX_BYTES = 2 * 1024 * 1024;

  private final List<StoredChunk> chunks = new ArrayList<>();
  private final long to;
  private final int maxLinks;
  private long position;
  private long links;
  private int bytes;

  ReadResultBuilder(PositionRange span, int maxLinks) {
    this.maxLinks = maxLinks;
    position = span.from();
    to = span.to();
  }

  /** The first position that is not covered yet. */
  long position() {
    return position;
  }

  boolean isFull() {
    return !chunks.isEmpty() && (position >= to || links >= maxLinks || bytes >= MAX_BYTES);
  }

  void addFrom(SegmentReader reader) throws CorruptFileException {
    while (reader.hasNext() && !isFull()) {
      StoredChunk chunk = reader.next();
      // A merge since the last segment was read may have made a chunk that reaches back into it.
      chunks.add(chunks.isEmpty() ? chunk : chunk.within(new PositionRange(position, chunk.to())));
      position = chunk.to();
      links += chunk.links();
      bytes += SegmentFile.frameBytes(chunk);
    }
  }

  List<StoredChunk> chunks() {
    return chunks;
  }
}
