package io.ringstream.query.stages;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.api.Link;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManyStagesTest {
  @Test
  void aPageOfAGroupThatGrewInEveryStageTakesFewerVisitsThanThereAreStages() throws IOException {
    try (var ring = new TinyRing(2, links(_ -> "hub"), List.of())) {
      ring.retireUpTo(ring.stages() - 3);
      Answer.Tree page =
          ring.await(
              new GroupMemberLister(ring.queryContext(), "hub", 1_000, false, Long.MAX_VALUE)
                  .first(ring.sight("hub")));

      assertThat(page.members()).hasSize(201);
      assertThat(ring.visits).isLessThan(ring.stages());
    }
  }

  @Test
  void aPathAlongAChainThatGrewInEveryStageTakesFewerVisitsThanThereAreStages() throws IOException {
    List<Link> chain = links(i -> "e" + (i - 1));
    try (var ring = new TinyRing(2, chain, List.of())) {
      ring.retireUpTo(ring.stages() - 3);
      Answer.Chain path =
          ring.await(
              new PathFinder(ring.queryContext(), 1_000)
                  .find("e-1", "e199", List.of(ring.sight("e-1"), ring.sight("e199"))));

      assertThat(path.links()).isEqualTo(chain);
      assertThat(ring.visits).isLessThan(ring.stages());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPageThatRunsOutOfTimeIsShortAndTheNextGoesOnFromThere(boolean isTree) throws IOException {
    List<Link> tree = tree(3_000);
    try (var ring = new TinyRing(TinyRing.Kind.OVER_BASE, 300, tree, List.of())) {
      ring.linkMicros = 2_500;
      var late = new GroupMemberLister(ring.queryContext(), "e0", 2_000, isTree, 4_000);
      var early = new GroupMemberLister(ring.queryContext(), "e0", 2_000, isTree, Long.MAX_VALUE);

      Answer.Tree first = ring.await(late.first(ring.sight("e0")));
      assertThat(ring.nowMillis()).isEqualTo(4_000);
      Answer.Tree last = ring.await(early.next(first.next(), Freshness.FRESH));

      assertThat(first.members()).hasSize(1_000);
      assertThat(last.next()).isNull();
      assertThat(Stream.of(first, last).flatMap(page -> page.members().stream()))
          .hasSize(3_000)
          .doesNotHaveDuplicates();
      assertThat(Stream.of(first, last).flatMap(page -> page.links().stream()))
          .hasSize(isTree ? tree.size() : 0)
          .doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPageIsFullIfOnePassOverASlowNetworkFillsItInTime(boolean isTree) throws IOException {
    try (var ring = new TinyRing(TinyRing.Kind.OVER_BASE, 300, tree(4_000), List.of())) {
      ring.roundTripMillis = 400;
      var pages = new GroupMemberLister(ring.queryContext(), "e0", 10_000, isTree, 4_000);

      assertThat(ring.await(pages.first(ring.sight("e0"))).members().size()).isEqualTo(4_000);
      assertThat(ring.nowMillis()).isLessThanOrEqualTo(4_000);
    }
  }

  private static List<Link> tree(int members) {
    return IntStream.range(1, members)
        .mapToObj(i -> new Link("e" + i / 7, "e" + i, Instant.EPOCH, "", List.of()))
        .toList();
  }

  private static List<Link> links(IntFunction<String> src) {
    return IntStream.range(0, 200)
        .mapToObj(i -> new Link(src.apply(i), "e" + i, Instant.EPOCH, "", List.of()))
        .toList();
  }
}
