package io.ringstream.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChunkTest {
  @Test
  void taggingsLeaveNoMoreSetsOfTagsThanLinks() {
    Chunk chunk =
        Chunks.of(
            IntStream.range(0, 3)
                .mapToObj(row -> new Link("a", "b", Instant.EPOCH, "s", List.of("own" + row)))
                .toList());
    var firstTwo = new BitSet();
    firstTwo.set(0, 2);

    for (String tag : List.of("x", "y", "x")) {
      chunk = chunk.tagged(firstTwo, tag);
    }

    assertThat(chunk.tagSets()).hasSize(3);
    assertThat(chunk.link(1).tags()).containsExactly("own1", "x", "y");
    assertThat(chunk.link(2).tags()).containsExactly("own2");
  }
}
