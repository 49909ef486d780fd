package io.ringstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.link.ChunkBuilder;
import io.ringstream.shard.ShardMessages.NamesCounted;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class NameCounterTest {
  private static final Sampler.Share ALL = new Sampler.Share(1, 1);

  private final NameCounter counter = new NameCounter();

  @Test
  void aFewNamesAreCountedExactlyAndALinkToItselfOnce() {
    count(10, i -> link("hub", i < 7 ? "leaf" : "hub"));

    assertThat(counter.busiest(2, ALL))
        .isEqualTo(new NamesCounted(Map.of("hub", 10L, "leaf", 7L), 10, true));
    assertThat(counter.busiest(1, ALL).exact()).isFalse();
    assertThat(counter.busiest(2, new Sampler.Share(1, 3)))
        .isEqualTo(new NamesCounted(Map.of("hub", 30L, "leaf", 21L), 10, false));
  }

  @Test
  void aHubThatComesLateStandsOutOfAScan() {
    count(100_000, i -> link(i >= 50_000 && i % 100 == 0 ? "hub" : "a" + i, "b" + i));

    NamesCounted busiest = counter.busiest(1, ALL);
    assertThat(busiest.links().get("hub")).isBetween(500L - 200_000 / 4096, 500L);
    assertThat(counter.busiest(1_000_000, ALL).links()).hasSizeLessThanOrEqualTo(8192);
    assertThat(counter.busiest(1_000_000, ALL).exact()).isFalse();
  }

  private void count(int links, IntFunction<Link> numbered) {
    var chunk = new ChunkBuilder();
    for (int i = 0; i < links; i++) {
      chunk.add(numbered.apply(i));
      if (chunk.isFull() || i == links - 1) {
        var rows = new BitSet();
        rows.set(0, chunk.size());
        counter.count(chunk.take(), rows);
      }
    }
  }

  private static Link link(String src, String dst) {
    return new Link(src, dst, Instant.EPOCH, "", List.of());
  }
}
