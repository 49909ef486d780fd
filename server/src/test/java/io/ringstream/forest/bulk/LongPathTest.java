package io.ringstream.forest.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.forest.MemberAndPathReader.Hop;
import io.ringstream.forest.bulk.TestGraph.Ends;
import io.ringstream.forest.bulk.TestGraph.Shape;
import io.ringstream.query.base.BaseReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LongPathTest {
  private static final int LINKS = 15_000;
  private static final int LIMIT = 1_000;

  @TempDir Path folder;

  private record Leg(Ends ends, boolean isGap) {}

  /**
   * Without rounds, the core takes five round trips, and the leaves at its links four more. The
   * second budget leaves the core a thousandth of the names, as in a full cluster.
   */
  @ParameterizedTest
  @CsvSource({
    "CHAIN_IN_ORDER, 1, 512, 9",
    "SHUFFLED_CHAINS, 3, 512, 9",
    "CHAIN_IN_ORDER, 1, 0.125, 120",
    "SHUFFLED_CHAINS, 3, 0.125, 120"
  })
  void theFirstLinksOfALongPathTakeFewRoundTrips(
      Shape shape, int step, double bytesPerLink, int maxRoundTrips) {
    var graph = new TestGraph(shape, LINKS, 2, new Random(1));
    BuildSpec spec = graph.spec(2, (long) (bytesPerLink * LINKS));
    var build = new LocalBuild(spec, folder, (task, shard) -> graph.feed(task, shard, 1_000));
    build.run();

    try (var base = new LocalBase(folder, spec.partitions(), graph)) {
      var reader = new BaseReader(base);
      List<Leg> legs = List.of(new Leg(new Ends(0, LINKS), true));
      while (legs.stream().anyMatch(Leg::isGap)) {
        List<BaseReader.Gap> gaps =
            legs.stream()
                .filter(Leg::isGap)
                .map(Leg::ends)
                .map(
                    gap ->
                        new BaseReader.Gap(
                            graph.fingerprint(gap.src()), graph.fingerprint(gap.dst()), LIMIT))
                .toList();
        legs = splice(graph, legs, base.await(reader.split(gaps)).iterator());
        base.roundTrips++; // For the links of the hops.
      }

      assertThat(legs.stream().map(Leg::ends).toList())
          .isEqualTo(
              IntStream.range(0, LIMIT).mapToObj(i -> new Ends(i * step, (i + 1) * step)).toList());
      assertThat(base.roundTrips).isLessThanOrEqualTo(maxRoundTrips);
    }
  }

  private static List<Leg> splice(TestGraph graph, List<Leg> legs, Iterator<List<Hop>> hops) {
    var longer = new ArrayList<Leg>();
    for (Leg leg : legs) {
      int at = leg.ends.src();
      for (Hop hop : leg.isGap ? hops.next() : List.<Hop>of()) {
        Ends link = graph.link(hop.address());
        assertThat(hop.forward()).isTrue();
        longer.add(new Leg(new Ends(at, link.src()), true));
        longer.add(new Leg(link, false));
        at = link.dst();
      }
      longer.add(new Leg(new Ends(at, leg.ends.dst()), leg.isGap));
    }
    return longer.stream().filter(leg -> leg.ends.src() != leg.ends.dst()).limit(LIMIT).toList();
  }
}
