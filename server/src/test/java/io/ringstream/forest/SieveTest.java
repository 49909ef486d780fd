package io.ringstream.forest;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.link.ChunkBuilder;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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
    var all = new HashMap<String, String>();
    var passed = new HashMap<String, String>();
    try (var sieve = new Sieve(kilobytes * 1024L)) {
      for (int bundle = 0; bundle < 40; bundle++) {
        List<Link> links =
            Stream.generate(() -> Forest.link(random.nextInt(entities), random.nextInt(entities)))
                .limit(BUNDLE_LINKS)
                .toList();
        links.forEach(link -> join(all, link));
        through(sieve, links).forEach(link -> join(passed, link));
        assertThat(groups(passed)).isEqualTo(groups(all));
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
    var builder = new ChunkBuilder();
    links.forEach(builder::add);
    var rows = new BitSet();
    rows.set(0, links.size());
    var bundler = new Bundler(links.size()).begin(Forest.KEY, 0, links.size());
    bundler.add(builder.take(), rows, LongStream.range(0, links.size()).toArray());
    Bundle bundle = bundler.bundle();
    sieve.thin(bundle);
    return IntStream.range(0, bundle.links())
        .mapToObj(link -> links.get(bundle.offsets[link]))
        .toList();
  }

  private static void join(Map<String, String> groupOf, Link link) {
    String one = groupOf.computeIfAbsent(link.src(), name -> name);
    String other = groupOf.computeIfAbsent(link.dst(), name -> name);
    groupOf.replaceAll((_, group) -> group.equals(other) ? one : group);
  }

  private static Set<Set<String>> groups(Map<String, String> groupOf) {
    return Set.copyOf(
        groupOf.keySet().stream()
            .collect(Collectors.groupingBy(groupOf::get, Collectors.toSet()))
            .values());
  }
}
