package io.ringstream.shard.store;

import io.ringstream.model.Chunk;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.model.ChunkMerger;
import io.ringstream.model.PackedChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * All the surviving links with positions in [from, to). Plain data, which nodes send to each other.
 *
 * @param survivors where the links are; empty if they follow on from {@code from}
 * @param packed the bytes of a {@link PackedChunk}; empty if there are no links
 */
public record StoredChunk(long from, long to, byte[] survivors, byte[] packed) {

  private static final PackedChunk NO_LINKS = PackedChunk.of(new ChunkBuilder().take());

  /** A chunk as it is first saved: one link at each position. */
  public static StoredChunk dense(long from, PackedChunk chunk) {
    return new StoredChunk(from, from + chunk.links(), SurvivingPositions.DENSE, chunk.bytes());
  }

  /** A stretch of positions that hold no link. */
  public static StoredChunk vacant(PositionRange span) {
    return new StoredChunk(span.from(), span.to(), SurvivingPositions.DENSE, new byte[0]);
  }

  /** Those links, which may be none, given the position of each. */
  static StoredChunk of(PositionRange span, long[] positions, PackedChunk links) {
    if (links.links() == 0) {
      return vacant(span);
    }
    byte[] survivors = SurvivingPositions.encode(span.from(), positions);
    return new StoredChunk(span.from(), span.to(), survivors, links.bytes());
  }

  public PositionRange span() {
    return new PositionRange(from, to);
  }

  public int links() {
    return chunk().links();
  }

  /** Whether its links follow on from {@code from}, with no position left out between them. */
  boolean isDense() {
    return survivors.length == 0;
  }

  /** The position of each row, ascending. */
  public long[] positions() {
    return SurvivingPositions.decode(from, survivors, links());
  }

  /** The links. If there are none, it unpacks to a chunk with no rows. */
  public PackedChunk chunk() {
    return packed.length == 0 ? NO_LINKS : new PackedChunk(packed);
  }

  /**
   * Its links as up to two chunks of the same span: those on time, and then any that are packed
   * apart.
   */
  public List<StoredChunk> parts() {
    if (!chunk().isSplit()) {
      return links() == 0 ? List.of() : List.of(this);
    }
    ChunkParts parts = ChunkParts.of(this);
    return List.of(parts.main(), parts.side());
  }

  /** The same span without some rows, and without the names and tags that only they used. */
  public StoredChunk without(BitSet rows) {
    if (rows.nextClearBit(0) >= links()) {
      return links() == 0 ? this : vacant(span());
    }
    return rows.isEmpty() ? this : select(span(), rows);
  }

  /**
   * The same span with only some rows, which are taken from {@code links}: this chunk's own, with
   * other tags. More tags may need more chunks.
   */
  public List<StoredChunk> rewrittenAs(Chunk links, BitSet rows) {
    long[] positions = positions();
    long[] kept = rows.stream().mapToLong(row -> positions[row]).toArray();
    var chunkMerger = new ChunkMerger();
    rows.stream().forEach(row -> chunkMerger.add(links, row));
    return covering(span(), kept, chunkMerger.finish());
  }

  /** Consecutive chunks that cover a span, from the links in it and the position of each. */
  public static List<StoredChunk> covering(
      PositionRange span, long[] positions, List<PackedChunk> links) {
    var chunks = new ArrayList<StoredChunk>();
    int first = 0;
    for (PackedChunk packed : links) {
      int end = first + packed.links();
      var part =
          new PositionRange(
              first == 0 ? span.from() : positions[first],
              end == positions.length ? span.to() : positions[end]);
      chunks.add(of(part, Arrays.copyOfRange(positions, first, end), packed));
      first = end;
    }
    return chunks.isEmpty() ? List.of(vacant(span)) : chunks;
  }

  /** The part that lies in {@code span}, which must overlap this chunk. */
  public StoredChunk within(PositionRange span) {
    if (span.covers(span())) {
      return this;
    }
    return select(span().within(span), new BitSet());
  }

  private StoredChunk select(PositionRange span, BitSet dropped) {
    long[] positions = positions();
    var kept = new BitSet();
    for (int row = 0; row < positions.length; row++) {
      kept.set(row, span.contains(positions[row]) && !dropped.get(row));
    }
    long[] survivors = kept.stream().mapToLong(row -> positions[row]).toArray();
    return of(span, survivors, kept.isEmpty() ? NO_LINKS : chunk().keeping(kept));
  }
}
