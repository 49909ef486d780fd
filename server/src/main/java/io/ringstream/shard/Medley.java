package io.ringstream.shard;

import com.google.common.base.Utf8;
import io.ringstream.link.Batch;
import io.ringstream.link.Chunk;
import io.ringstream.link.ChunkBuilder;
import io.ringstream.link.PackedChunk;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Small batches whose links the leader has packed into one chunk, in order. Otherwise each of three
 * copies would log, store and read a chunk for every batch, and then repack them all.
 */
record Medley(List<Part> parts, PackedChunk chunk) {
  private static final int SMALL_LINKS = 128;
  private static final int PART_BYTES = 96;
  private static final int WIDEST_ROW_BYTES = 30;
  private static final int SMALL_BYTES = 8 * 1024;
  private static final ThreadLocal<ChunkBuilder> BUILDER =
      ThreadLocal.withInitial(ChunkBuilder::new);

  /** One batch, of at least one link. */
  record Part(Batch.@Nullable Origin origin, int links) {}

  /** Whether the piece is a whole batch, and a small one. */
  static boolean takes(Piece piece) {
    return piece.index() == 0
        && piece.last()
        && piece.chunks().size() == 1
        && piece.links() <= SMALL_LINKS
        && piece.chunks().getFirst().plainBytes() <= SMALL_BYTES;
  }

  /**
   * The most that such a piece adds to an entry: among others, its numbers are wider and it may not
   * compress.
   */
  static long mostBytesFor(Piece piece) {
    Batch.Origin origin = piece.origin();
    return PART_BYTES
        + (origin == null ? 0 : Utf8.encodedLength(origin.producer()))
        + piece.chunks().getFirst().plainBytes()
        + WIDEST_ROW_BYTES * piece.links();
  }

  /** As few as will hold those pieces, all of which it {@link #takes}. */
  static List<Medley> of(List<Piece> pieces) {
    ChunkBuilder builder = BUILDER.get();
    var medleys = new ArrayList<Medley>();
    var parts = new ArrayList<Part>();
    for (Iterator<Piece> rest = pieces.iterator(); rest.hasNext(); ) {
      Piece piece = rest.next();
      Chunk links = piece.chunks().getFirst().unpack();
      for (int row = 0; row < links.size(); row++) {
        builder.add(links, row);
      }
      parts.add(new Part(piece.origin(), links.size()));
      if (!rest.hasNext() || !builder.hasRoomFor(SMALL_LINKS, SMALL_BYTES)) {
        medleys.add(new Medley(List.copyOf(parts), PackedChunk.of(builder.take())));
        parts.clear();
      }
    }
    return medleys;
  }
}
