package io.ringstream.shard.scan;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the values that were put most recently, within limits on their number and size, and each
 * for its own time. If all are in use, the senior ones stay, so that their users can finish. A
 * value may grow while it is cached, so each put measures all of them again. It is not thread-safe.
 */
final class ExpiringCache<K, V> {
  /** A value counts as in use for this long after it was put. */
  static final long IN_USE_MILLIS = 6_000;

  private final Comparator<K> seniorFirst;
  private final int maxEntries;
  private final long maxBytes;
  private final ToLongFunction<V> bytesOf;
  private final LongSupplier clock;
  private final SequencedMap<K, Entry<V>> entries = new LinkedHashMap<>();

  private record Entry<V>(V value, long putMillis, long keepMillis, boolean isNeeded) {}

  ExpiringCache(
      int maxEntries,
      long maxBytes,
      ToLongFunction<V> bytesOf,
      Comparator<K> seniorFirst,
      LongSupplier clock) {
    this.seniorFirst = seniorFirst;
    this.maxEntries = maxEntries;
    this.maxBytes = maxBytes;
    this.bytesOf = bytesOf;
    this.clock = clock;
  }

  @Nullable V get(K key) {
    Entry<V> entry = entries.get(key);
    return entry == null ? null : entry.value();
  }

  /** Returns false if the new value itself had to make room. One that is alone always stays. */
  boolean put(K key, V value, long keepMillis) {
    return put(key, value, keepMillis, true);
  }

  /** A value that is not needed for its user's next step never counts as in use. */
  boolean put(K key, V value, long keepMillis, boolean isNeeded) {
    entries.putLast(key, new Entry<>(value, clock.getAsLong(), keepMillis, isNeeded));
    while (entries.size() > maxEntries || (entries.size() > 1 && bytes() > maxBytes)) {
      entries.remove(
          entries.entrySet().stream()
              .filter(entry -> !isInUse(entry.getValue()))
              .map(Map.Entry::getKey)
              .findFirst()
              .orElseGet(() -> Collections.max(entries.keySet(), seniorFirst)));
    }
    return entries.containsKey(key);
  }

  List<K> keys() {
    return List.copyOf(entries.keySet());
  }

  /** The value stays, but no longer counts as in use. */
  void release(K key) {
    entries.computeIfPresent(
        key,
        (_, entry) -> new Entry<>(entry.value(), entry.putMillis(), entry.keepMillis(), false));
  }

  void remove(K key) {
    entries.remove(key);
  }

  void removeExpired() {
    long nowMillis = clock.getAsLong();
    entries.values().removeIf(entry -> nowMillis - entry.putMillis() >= entry.keepMillis());
  }

  private boolean isInUse(Entry<V> entry) {
    return entry.isNeeded() && clock.getAsLong() - entry.putMillis() < IN_USE_MILLIS;
  }

  private long bytes() {
    return entries.values().stream().mapToLong(entry -> bytesOf.applyAsLong(entry.value())).sum();
  }
}
