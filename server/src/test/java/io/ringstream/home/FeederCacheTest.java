package io.ringstream.home;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FeederCacheTest {
  /** The model is a sweep of the whole cache at each new ring epoch or head. */
  @Test
  void aNameLastsUntilItsOriginEndsBeforeItsEraHasRetired() {
    final class Name {
      long number;
      int era;
      boolean lasts = true;
    }
    var random = new SplittableRandom(1);
    var names = new ArrayList<Name>();
    try (var cache = new FeederCache(1_024)) {
      var origin = new RoundOrigin(1, 0);
      int retired = 5;
      cache.follow(origin, retired);
      for (int step = 0; step < 2_000; step++) {
        var name = new Name();
        name.era = random.nextInt(Math.max(0, retired - 8), retired + 4);
        name.number = FeederCache.pack(cache.markOf(name.era), 7, 1);
        names.add(name);
        RoundOrigin outdated = origin;
        int retiredBefore = retired;
        if (random.nextInt(10) == 0) {
          int lasting = retired;
          names.forEach(it -> it.lasts &= it.era < lasting);
          origin =
              random.nextBoolean()
                  ? new RoundOrigin(origin.ringEpoch() + random.nextInt(1, 3), 0)
                  : new RoundOrigin(origin.ringEpoch(), origin.headTerm() + random.nextInt(1, 3));
        }
        retired += random.nextInt(8) / 6;
        cache.follow(origin, retired);
        cache.follow(outdated, retiredBefore);

        assertThat(names).allMatch(it -> cache.isCurrent(it.number) == it.lasts);
      }
    }
    assertThat(names).anyMatch(it -> it.lasts).anyMatch(it -> !it.lasts);
  }
}
