package io.ringstream.backup.format;

import com.github.luben.zstd.Zstd;
import io.ringstream.platform.codec.CborCodec;
import java.util.Arrays;

/** Ascending positions, stored as the compressed CBOR array of their differences. */
public record PackedPositions(byte[] zstd) {
  public static PackedPositions of(long[] positions) {
    long[] steps = new long[positions.length];
    Arrays.setAll(steps, i -> positions[i] - (i == 0 ? 0 : positions[i - 1]));
    return new PackedPositions(Zstd.compress(CborCodec.encode(steps)));
  }

  public long[] unpack() {
    byte[] plain = Zstd.decompress(zstd, (int) Zstd.getFrameContentSize(zstd));
    long[] positions = CborCodec.decode(plain, long[].class);
    for (int i = 1; i < positions.length; i++) {
      positions[i] += positions[i - 1];
    }
    return positions;
  }
}
