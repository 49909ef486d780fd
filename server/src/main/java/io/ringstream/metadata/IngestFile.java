package io.ringstream.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A mapping or the list of assets. It is compressed, because every node is sent it with the
 * metadata.
 */
public record IngestFile(byte[] zstd) implements Supplier<String> {
  /** The key of the list of assets. No mapping can have this name. */
  public static final String ASSETS = "(assets)";

  /** For all files together, so that they fit in one log entry beside the jobs of their round. */
  public static final int MAX_TOTAL_BYTES = 400 << 10;

  private static final int LEVEL = 9;

  public static IngestFile of(String text) {
    return new IngestFile(Zstd.compress(text.getBytes(UTF_8), LEVEL));
  }

  /** The mappings among these files, by name. */
  public static SortedMap<String, IngestFile> mappingsIn(Map<String, IngestFile> files) {
    var mappings = new TreeMap<>(files);
    mappings.remove(ASSETS);
    return mappings;
  }

  /** The text. */
  @Override
  public String get() {
    return new String(Zstd.decompress(zstd, (int) Zstd.getFrameContentSize(zstd)), UTF_8);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof IngestFile file && Arrays.equals(zstd, file.zstd);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(zstd);
  }
}
