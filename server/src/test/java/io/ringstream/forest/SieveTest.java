package io.ringstream.forest;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SieveTest {
  private static final int BUNDLE_LINKS = 12;

  /** The smallest of these sieves forget all the time, and run out of sets every other bundle. */
  @Property(tries = 300)
  void whatPassesJoinsExactlyWhatAllTheLinksWould(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 16) int kilobytes,
      @ForAll @IntRange(min = 2, max = 400) int entities) {
    var random = new SplittableRandom(seed);
    var all = new Groups();
    var passed = new Groups();
    try (var sieve = new Sieve(kilobytes * 1024L)) {
      for (int bundle = 0; bundle < 40; bundle++) {
        List<Link> links = Forest.randomLinks(random, entities, BUNDLE_LINKS);
        links.forEach(all::add);
        through(sieve, links).forEach(passed::add);
        assertThat(passed.all()).isEqualTo(all.all());
      }
    }
  }

  @Test
  void aLinkBetweenEntitiesThatEarlierBundlesJoinedIsHeldBack() {
    try (var sieve = new Sieve(1 << 20)) {
      through(sieve, List.of(Forest.link(1, 2), Forest.link(3, 4)));
      through(sieve, List.of(Forest.link(2, 3)));

      assertThat(through(sieve, List.of(Forest.link(1, 4), Forest.link(2, 2), Forest.link(4, 5))))
          .containsExactly(Forest.link(4, 5));
    }
  }

  private static List<Link> through(Sieve sieve, List<Link> links) {
    Bundle bundle = Forest.bundle(0, links);
    sieve.thin(bundle);
    return IntStream.range(0, bundle.links())
        .mapToObj(link -> links.get(bundle.offsets[link]))
        .toList();
  }
}
