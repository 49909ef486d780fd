package io.ringstream.forest;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.model.Label;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NameRecordCacheTest {
  private static final int NAMES = 1_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] names = random.longs(2 * NAMES).toArray();
  private final int[] places = IntStream.range(0, NAMES).toArray();

  /** Some eras and sizes are too large for it, and it has room for only some of the names. */
  @Test
  void aRecordComesBackAsItWasOrNotAtAll() {
    var stored = new NameLookupResults(NAMES);
    for (int name = 0; name < NAMES; name += 2) {
      stored.put(
          name,
          random.nextInt(1 << random.nextInt(1, 26)),
          random.nextLong(),
          random.nextInt(NameRecord.MAX_DEPTH + 1),
          random.nextLong(),
          random.nextLong(),
          random.nextLong(1L << random.nextInt(1, 40)));
    }
    int endEra = 1 << 20;
    var found = new NameLookupResults(NAMES);

    int[] missed;
    try (var cache = new NameRecordCache(20_000)) {
      cache.remember(names, places, stored);
      missed = cache.lookUp(names, places, endEra, found);
    }

    assertThat(found.foundCount()).isGreaterThan(NAMES / 5);
    assertThat(missed).isEqualTo(IntStream.of(places).filter(it -> !found.isFound(it)).toArray());
    for (int name : IntStream.of(places).filter(found::isFound).toArray()) {
      var label = new Label(names[2 * name], names[2 * name + 1]);
      assertThat(found.record(name, label)).isEqualTo(stored.record(name, label));
      assertThat(found.era(name)).isLessThan(endEra);
    }
  }
}
