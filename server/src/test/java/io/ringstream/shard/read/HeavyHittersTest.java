package io.ringstream.shard.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.model.ChunkBuilder;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class HeavyHittersTest {
  private final HeavyHitters counter = new HeavyHitters();

  @Test
  void aFewNamesAreCountedExactlyAndALinkToItselfOnce() {
    count(10, i -> link("hub", i < 7 ? "leaf" : "hub"));

    assertThat(counter.busiest(2)).isEqualTo(Map.of("hub", 10L, "leaf", 7L));
    assertThat(counter.hasAll(2)).isTrue();
    assertThat(counter.hasAll(1)).isFalse();
  }

  @Test
  void aHubThatComesLateStandsOutOfAScan() {
    count(100_000, i -> link(i >= 50_000 && i % 100 == 0 ? "hub" : "a" + i, "b" + i));

    assertThat(counter.busiest(1).get("hub")).isBetween(500L - 200_000 / 4096, 500L);
    assertThat(counter.busiest(1_000_000)).hasSizeLessThanOrEqualTo(8192);
    assertThat(counter.hasAll(1_000_000)).isFalse();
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
