package io.ringstream.shard.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScatteredOrderTest {
  @Test
  void everySliceComesOnce() {
    for (long slices = 1; slices < 400; slices++) {
      assertThat(first(slices, slices).sorted().toArray())
          .isEqualTo(LongStream.range(0, slices).toArray());
    }
  }

  @Test
  void atEverySizeTheFirstSlicesComeFromAllOverTheStore() {
    for (long slices = 20; slices < 100_000; slices++) {
      double half = slices / 2.0;

      assertThat(first(slices, 20).filter(slice -> slice < half).count())
          .as("of 20 slices among %d, those in the older half", slices)
          .isBetween(7L, 13L);
    }
  }

  private static LongStream first(long slices, long count) {
    return LongStream.generate(new ScatteredOrder(slices)::next).limit(count);
  }
}
