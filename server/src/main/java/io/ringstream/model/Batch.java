package io.ringstream.model;

import io.ringstream.platform.fair.ClientKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The links of one request, checked and packed. It is saved atomically.
 *
 * @param origin absent if the sender gave no producer and sequence
 * @param deferrable whether it may wait a moment, to be saved together with others
 * @param waitedMillis since its first try, if it has been refused before, or else 0
 */
public record Batch(
    @Nullable Origin origin,
    ClientKey sender,
    List<PackedChunk> chunks,
    boolean deferrable,
    long waitedMillis,
    BatchTimeline timeline) {
  /** A batch that is saved as soon as possible. */
  public Batch(@Nullable Origin origin, ClientKey sender, List<PackedChunk> chunks) {
    this(origin, sender, chunks, false, 0, new BatchTimeline());
  }

  /**
   * The key by which retries are deduplicated. {@code bodyHash} is of the body once decompressed.
   */
  public record Origin(String producer, long sequence, long bodyHash) {
    /** No token has this name. So any admin can resume a restore, and no sensor can disturb one. */
    public static final String RESTORER = "(restore)";

    private static final String IDS = "ids-";
    private static final int IDS_DIGITS = 32;

    /**
     * Each token has producers of its own. It goes by the token's name, which outlasts its secrets.
     */
    public static Origin of(String token, String producer, long sequence, long bodyHash) {
      return new Origin(token + "/" + producer, sequence, bodyHash);
    }

    /** The origin of a shipper's request, which is named after a hash of its ids and links. */
    public static Origin ofIds(String token, String hash) {
      return of(token, IDS + hash.substring(0, IDS_DIGITS), 0, 0);
    }

    public static boolean isOfIds(String producer) {
      return producer.startsWith("/" + IDS, producer.length() - IDS_DIGITS - IDS.length() - 1);
    }

    public static String tokenOf(String producer) {
      return producer.substring(0, Math.max(0, producer.indexOf('/')));
    }
  }

  public long bytes() {
    long bytes = 0;
    for (PackedChunk chunk : chunks) {
      bytes += chunk.bytes().length;
    }
    return bytes;
  }

  public int links() {
    return chunks.stream().mapToInt(PackedChunk::links).sum();
  }
}
