package io.ringstream.shard.scan;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the values that were put most recently, within limits on their number, size and age. A
 * value may grow while it is cached, so each put measures all of them again. It is not thread-safe.
 */
final class ExpiringCache<K, V> {
  private final Limits limits;
  private final ToLongFunction<V> bytesOf;
  private final LongSupplier clock;
  private final SequencedMap<K, Entry<V>> entries = new LinkedHashMap<>();

  record Limits(int entries, long bytes, long ageMillis) {}

  private record Entry<V>(V value, long putMillis) {}

  ExpiringCache(Limits limits, ToLongFunction<V> bytesOf, LongSupplier clock) {
    this.limits = limits;
    this.bytesOf = bytesOf;
    this.clock = clock;
  }

  @Nullable V get(K key) {
    Entry<V> entry = entries.get(key);
    return entry == null ? null : entry.value();
  }

  /** Evicts the oldest values to make room. The new value stays even if it is too large. */
  void put(K key, V value) {
    entries.putLast(key, new Entry<>(value, clock.getAsLong()));
    while (entries.size() > limits.entries() || (entries.size() > 1 && bytes() > limits.bytes())) {
      entries.pollFirstEntry();
    }
  }

  void remove(K key) {
    entries.remove(key);
  }

  void removeExpired() {
    long nowMillis = clock.getAsLong();
    entries.values().removeIf(entry -> nowMillis - entry.putMillis() >= limits.ageMillis());
  }

  private long bytes() {
    return entries.values().stream().mapToLong(entry -> bytesOf.applyAsLong(entry.value())).sum();
  }
}
