package io.ringstream.shard.state;

import com.google.common.base.Utf8;
import io.ringstream.model.Batch;
import io.ringstream.model.Chunk;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.model.PackedChunk;
import io.ringstream.shard.protocol.BatchFragment;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Small batches whose links the leader has packed into one chunk, in order. Otherwise each of three
 * replicas would log, store and read a chunk for every batch, and then repack them all.
 */
public record MergedBatches(List<Part> parts, PackedChunk chunk) {
  private static final int SMALL_LINKS = 128;
  private static final int PART_BYTES = 96;
  private static final int WIDEST_ROW_BYTES = 30;
  private static final int SMALL_BYTES = 8 * 1024;
  private static final ThreadLocal<ChunkBuilder> BUILDER =
      ThreadLocal.withInitial(ChunkBuilder::new);

  /** One batch, of at least one link. */
  record Part(Batch.@Nullable Origin origin, int links) {}

  /** Whether the fragment is a whole batch, and a small one. */
  public static boolean takes(BatchFragment fragment) {
    return fragment.index() == 0
        && fragment.last()
        && fragment.chunks().size() == 1
        && fragment.links() <= SMALL_LINKS
        && fragment.chunks().getFirst().plainBytes() <= SMALL_BYTES;
  }

  /**
   * The most that such a fragment adds to an entry: among others, its numbers are wider and it may
   * not compress.
   */
  public static long mostBytesFor(BatchFragment fragment) {
    Batch.Origin origin = fragment.origin();
    return PART_BYTES
        + (origin == null ? 0 : Utf8.encodedLength(origin.producer()))
        + fragment.chunks().getFirst().plainBytes()
        + WIDEST_ROW_BYTES * fragment.links();
  }

  /**
   * Packs those fragments, all of which it {@link #takes}, into as few merged batches as possible.
   */
  public static List<MergedBatches> of(List<BatchFragment> fragments) {
    ChunkBuilder builder = BUILDER.get();
    var mergedBatches = new ArrayList<MergedBatches>();
    var parts = new ArrayList<Part>();
    for (Iterator<BatchFragment> rest = fragments.iterator(); rest.hasNext(); ) {
      BatchFragment fragment = rest.next();
      Chunk links = fragment.chunks().getFirst().unpack();
      for (int row = 0; row < links.size(); row++) {
        builder.add(links, row);
      }
      parts.add(new Part(fragment.origin(), links.size()));
      if (!rest.hasNext() || !builder.hasRoomFor(SMALL_LINKS, SMALL_BYTES)) {
        mergedBatches.add(new MergedBatches(List.copyOf(parts), PackedChunk.of(builder.take())));
        parts.clear();
      }
    }
    return mergedBatches;
  }
}
