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
 * A mapping, the list of assets, or the {@link Spellings}. It is compressed, because every node is
 * sent it with the metadata.
 */
public record IngestFile(byte[] zstd) implements Supplier<String> {
  /** The key of the list of assets. No mapping can have this name. */
  public static final String ASSETS = "(assets)";

  /** The same for the spellings, which only feature level 3 has. */
  public static final String SPELLINGS = "(spellings)";

  /** For all files together, so that they fit in one log entry beside the jobs of their round. */
  public static final int MAX_TOTAL_BYTES = 400 << 10;

  private static final int LEVEL = 9;

  public static IngestFile of(String text) {
    return of(text.getBytes(UTF_8));
  }

  static IngestFile of(byte[] bytes) {
    return new IngestFile(Zstd.compress(bytes, LEVEL));
  }

  public static boolean isMapping(String key) {
    return !key.equals(ASSETS) && !key.equals(SPELLINGS);
  }

  /** The mappings among these files, by name. */
  public static SortedMap<String, IngestFile> mappingsIn(Map<String, IngestFile> files) {
    var mappings = new TreeMap<>(files);
    mappings.keySet().removeIf(key -> !isMapping(key));
    return mappings;
  }

  /** The text. */
  @Override
  public String get() {
    return new String(bytes(), UTF_8);
  }

  byte[] bytes() {
    return Zstd.decompress(zstd, (int) Zstd.getFrameContentSize(zstd));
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
