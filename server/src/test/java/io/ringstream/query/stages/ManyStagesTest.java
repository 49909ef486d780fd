package io.ringstream.query.stages;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.api.Link;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ManyStagesTest {
  @Test
  @ExpectedToFail(
      value = "Members, trees and paths visit the stages that they cross one after another",
      withExceptions = KnownBug.class)
  void aPageOfAGroupThatGrewInEveryStageTakesFewerVisitsThanThereAreStages() throws IOException {
    List<Link> star =
        IntStream.range(0, 200)
            .mapToObj(i -> new Link("hub", "e" + i, Instant.EPOCH, "", List.of()))
            .toList();
    try (var ring = new TinyRing(2, star, List.of())) {
      ring.await(
          new GroupMemberLister(ring.queryContext(), "hub", 1_000, false).first(ring.sight("hub")));

      KnownBug.showsIn(() -> assertThat(ring.visits).isLessThan(ring.stages()));
    }
  }
}
