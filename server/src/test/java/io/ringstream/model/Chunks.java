package io.ringstream.model;

import io.ringstream.api.Link;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/** Puts a test's links into a chunk, and gets them out again. */
public final class Chunks {
  private static final ThreadLocal<ChunkBuilder> BUILDER =
      ThreadLocal.withInitial(ChunkBuilder::new);

  /** One link as version 0.1 packed it: from a to b at 7 ms, seen by s and tagged t. */
  public static final PackedChunk OF_VERSION_0 =
      new PackedChunk(
          HexFormat.of()
              .parseHex(
                  "0001"
                      + "0000000000000007"
                      + "0000000000000007"
                      + "00000018"
                      + "00020101016162"
                      + "0001010173"
                      + "000101000174"
                      + "00"
                      + "0101"
                      + "000000"));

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

  /** As releases before 0.3 packed it, with the late links among the others. */
  public static PackedChunk packWhole(Chunk chunk) {
    return PackedChunk.ofColumns(chunk);
  }
}
