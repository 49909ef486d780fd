package io.ringstream.link;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The links of one request, checked and packed. It is saved whole or not at all.
 *
 * @param origin absent if the sender gave no producer and sequence
 * @param sender whom to hold to a fair share: the producer, or else the client's address
 */
public record Batch(@Nullable Origin origin, String sender, List<PackedChunk> chunks) {

  /** What tells a retry from a new batch. {@code bodyHash} is of the body once decompressed. */
  public record Origin(String producer, long sequence, long bodyHash) {}

  public int links() {
    return chunks.stream().mapToInt(PackedChunk::links).sum();
  }
}
