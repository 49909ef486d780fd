package io.ringstream.shard.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExpiringCacheTest {
  private long nowMillis;
  private final ExpiringCache<String, String> cache =
      new ExpiringCache<>(3, 10, String::length, (_, _) -> 0, () -> nowMillis);

  @Test
  void aValueExpiresUnlessItIsPutAgain() {
    cache.put("a", "1", 1_000);
    cache.put("b", "1", 1_000);
    cache.put("c", "1", Long.MAX_VALUE);
    nowMillis = 999;
    cache.put("a", "1", 1_000);
    cache.removeExpired();
    assertThat(keys()).containsExactly("a", "b", "c");

    nowMillis = 1_000;
    cache.removeExpired();
    assertThat(keys()).containsExactly("a", "c");
  }

  @Test
  void theOldestValueMakesRoomForAnother() {
    List.of("a", "b", "c", "a", "d").forEach(key -> cache.put(key, "1", 1_000));

    assertThat(keys()).containsExactly("a", "c", "d");
  }

  @Test
  void aNewcomerDisplacesASeniorValueOnlyIfThatIsNotNeeded() {
    var bySeniority =
        new ExpiringCache<String, String>(1, 10, String::length, String::compareTo, () -> 0);

    bySeniority.put("a", "1", 1_000, true);
    assertThat(bySeniority.put("b", "1", 1_000)).isFalse();
    bySeniority.put("a", "1", 1_000, false);
    assertThat(bySeniority.put("b", "1", 1_000)).isTrue();
  }

  @Test
  void aValueThatIsTooLargeStaysAlone() {
    cache.put("a", "1", 1_000);
    cache.put("b", "12345678901", 1_000);

    assertThat(keys()).containsExactly("b");
  }

  private List<String> keys() {
    return Stream.of("a", "b", "c", "d").filter(key -> cache.get(key) != null).toList();
  }
}
