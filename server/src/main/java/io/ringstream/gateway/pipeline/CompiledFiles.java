package io.ringstream.gateway.pipeline;

import com.google.common.base.Ascii;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.field.AssetCsv;
import io.ringstream.ingest.format.field.Assets;
import io.ringstream.service.ClusterApi;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps the compiled form of the stored mappings and assets. Any thread may call. */
public final class CompiledFiles {
  private final ClusterApi cluster;
  private final Map<String, Compiled<BodyFormat>> formats = new ConcurrentHashMap<>();
  private @Nullable Compiled<Assets> assets;

  private record Compiled<T>(Supplier<String> text, T value) {}

  public CompiledFiles(ClusterApi cluster) {
    this.cluster = cluster;
  }

  /** The built-in format or the stored mapping of that name, in any case. */
  public Optional<BodyFormat> format(String name) {
    return BodyFormat.find(name).or(() -> stored(Ascii.toLowerCase(name)));
  }

  /** The first call after a change reads the whole list, so the event loop must not make it. */
  public synchronized Assets assets() {
    Supplier<String> text = cluster.ingestFiles().assets().orElse(null);
    if (text == null) {
      assets = null;
      return Assets.NONE;
    }
    // Keeping the newest copy of an equal text spares the next call from comparing its bytes.
    assets =
        new Compiled<>(
            text,
            assets != null && assets.text().equals(text)
                ? assets.value()
                : AssetCsv.parse(text.get()));
    return assets.value();
  }

  private Optional<BodyFormat> stored(String name) {
    Supplier<String> text = cluster.ingestFiles().mapping(name).orElse(null);
    if (text == null) {
      return Optional.empty();
    }
    Compiled<BodyFormat> known = formats.get(name);
    if (known == null || !known.text().equals(text)) {
      formats.keySet().retainAll(cluster.ingestFiles().mappingNames());
      known = new Compiled<>(text, BodyFormat.mapped(name, text));
      formats.put(name, known);
    }
    return Optional.of(known.value());
  }
}
