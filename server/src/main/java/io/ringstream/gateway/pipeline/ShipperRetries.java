package io.ringstream.gateway.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.ringstream.api.Link;
import io.ringstream.model.Batch;
import io.ringstream.model.Chunk;
import io.ringstream.model.PackedChunk;
import java.util.List;

/**
 * Gives a request whose events all have ids a producer of its own, so that its retry counts once.
 */
final class ShipperRetries {
  private ShipperRetries() {}

  /**
   * The links are part of the name, so that nothing is lost if an id is used again for another
   * event, or a log is sent again under a corrected mapping. The bytes are not, since a shipper may
   * write the keys of a retry in another order.
   */
  static Batch.Origin originOf(
      String token, HashCode ids, List<PackedChunk> chunks, long arrivalMillis) {
    Hasher hash = Hashing.sha256().newHasher().putBytes(ids.asBytes());
    for (PackedChunk packed : chunks) {
      Chunk chunk = packed.unpack();
      for (int row = 0; row < chunk.size(); row++) {
        Link link = chunk.link(row);
        boolean hasOwnTime = chunk.timeMillis()[row] != arrivalMillis;
        hash.putLong(hasOwnTime ? chunk.timeMillis()[row] : Long.MIN_VALUE);
        putAll(List.of(link.src(), link.dst(), link.sensor(), link.kind()), hash);
        putAll(link.tags(), hash);
      }
    }
    return Batch.Origin.ofIds(token, hash.hash().toString());
  }

  private static void putAll(List<String> texts, Hasher hash) {
    hash.putInt(texts.size());
    texts.forEach(text -> hash.putInt(text.length()).putString(text, UTF_8));
  }
}
