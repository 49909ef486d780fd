package io.ringstream.watch;

import com.github.luben.zstd.Zstd;
import com.google.common.hash.Hashing;
import io.ringstream.platform.codec.CborCodec;
import java.util.List;

/**
 * A list of names as it is sent to the shards. The longest would not fit one message uncompressed.
 *
 * @param id a hash, by which a node that has been sent the list can find it again
 */
public record IdentifiedNames(String id, byte[] compressed) {
  static IdentifiedNames of(PackedNameList names) {
    byte[] compressed = Zstd.compress(CborCodec.encode(names), 1);
    return new IdentifiedNames(Hashing.sha256().hashBytes(compressed).toString(), compressed);
  }

  public List<String> names() {
    byte[] bytes =
        Zstd.decompress(compressed, Math.toIntExact(Zstd.getFrameContentSize(compressed)));
    return CborCodec.decode(bytes, PackedNameList.class).toList();
  }
}
