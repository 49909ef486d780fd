package io.ringstream.query.stages;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyStagesTest {
  @Test
  void aPageOfAGroupThatGrewInEveryStageTakesFewerVisitsThanThereAreStages() throws IOException {
    try (var ring = new TinyRing(2, links(_ -> "hub"), List.of())) {
      ring.retireUpTo(ring.stages() - 3);
      Answer.Tree page =
          ring.await(
              new GroupMemberLister(ring.queryContext(), "hub", 1_000, false)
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

  private static List<Link> links(IntFunction<String> src) {
    return IntStream.range(0, 200)
        .mapToObj(i -> new Link(src.apply(i), "e" + i, Instant.EPOCH, "", List.of()))
        .toList();
  }
}
