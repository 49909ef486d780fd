package io.ringstream.link;

import io.ringstream.api.Link;
import java.util.List;
import java.util.stream.IntStream;

/** Puts a test's links into a chunk, and gets them out again. */
public final class Chunks {
  private static final ThreadLocal<ChunkBuilder> BUILDER =
      ThreadLocal.withInitial(ChunkBuilder::new);

  private Chunks() {}

  public static Chunk of(List<Link> links) {
    links.forEach(BUILDER.get()::add);
    return BUILDER.get().take();
  }

  public static PackedChunk pack(List<Link> links) {
    return PackedChunk.of(of(links));
  }

  public static List<Link> linksOf(PackedChunk packed) {
    Chunk chunk = packed.unpack();
    return IntStream.range(0, chunk.size()).mapToObj(chunk::link).toList();
  }
}
