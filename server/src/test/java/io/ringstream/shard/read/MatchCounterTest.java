package io.ringstream.shard.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MatchCounterTest {
  @Test
  void aRegularCutThinsTheStoreAndTheHoleOfAFloodDoesNot() {
    long[] everyFifth = LongStream.range(0, 1_000).map(link -> 5 * link).toArray();
    long[] aroundAHole =
        LongStream.range(0, 1_000).map(link -> link < 400 ? link : link + 99_000).toArray();

    assertThat(MatchCounter.thinning(everyFifth, 1_000)).isEqualTo(5);
    assertThat(MatchCounter.thinning(aroundAHole, 1_000)).isEqualTo(1);
  }
}
