package io.ringstream.forest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FingerprintCacheTest {
  private static final int KEYS = 50;

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] keys = random.longs(2 * KEYS).toArray();

  @Test
  void keysThatAreSeenOnceDoNotEvictThoseInUse() {
    try (FingerprintCache cache = filled()) {
      assertThat(cache.findAll(keys, 0, KEYS)).doesNotContain(FingerprintCache.NONE);

      for (int i = 0; i < 5_000; i++) {
        cache.put(random.nextLong(), random.nextLong(), 0, 0, -1);
      }

      for (int key = 0; key < KEYS; key++) {
        assertThat(cache.number(cache.findAll(keys, key, key + 1)[0])).isEqualTo(key);
      }
    }
  }

  @Test
  void aKeyWithTheSameTagIsAnotherKey() {
    try (FingerprintCache cache = filled()) {
      keys[0] ^= Long.MIN_VALUE;

      assertThat(cache.findAll(keys, 0, 1)[0]).isEqualTo(FingerprintCache.NONE);
    }
  }

  private FingerprintCache filled() {
    var cache = new FingerprintCache(64 * 1024);
    for (int key = 0; key < KEYS; key++) {
      cache.put(keys[2 * key], keys[2 * key + 1], 0, 0, key);
    }
    return cache;
  }
}
