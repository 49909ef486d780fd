package io.ringstream.ingest.format.mapping;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.lang.ref.WeakReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compiles a mapping when it is first needed. Of the mappings with large patterns, only those in
 * use and a few recent ones stay in memory. Any thread may call.
 */
public final class LazyMapping {
  private static final int SMALL_BYTES = 256 << 10;
  private static final int RECENT_BYTES = 32 << 20;

  /** It only keeps the collector from them. Two always fit, however large they are. */
  private static final Cache<LazyMapping, Mapping> RECENT =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(RECENT_BYTES)
          .<LazyMapping, Mapping>weigher((_, it) -> Math.min(RECENT_BYTES / 2, it.patternBytes()))
          .build();

  private final Supplier<String> text;
  private volatile @Nullable Mapping small;
  private @Nullable WeakReference<Mapping> large;

  public LazyMapping(Supplier<String> text) {
    this.text = text;
  }

  public Mapping get() {
    Mapping known = small;
    return known != null ? known : findOrCompile();
  }

  private synchronized Mapping findOrCompile() {
    Mapping mapping = large == null ? small : large.get();
    if (mapping == null) {
      mapping = Mapping.compile(text.get());
    }
    if (mapping.patternBytes() <= SMALL_BYTES) {
      small = mapping;
    } else if (RECENT.getIfPresent(this) == null) {
      large = new WeakReference<>(mapping);
      RECENT.put(this, mapping);
    }
    return mapping;
  }
}
