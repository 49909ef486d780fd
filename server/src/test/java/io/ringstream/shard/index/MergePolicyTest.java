package io.ringstream.shard.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.shard.store.PositionRange;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MergePolicyTest {
  private static final long RUN_LINKS = 35_000_000;

  @Test
  void largeRunsAreMergedOnlyIfTheyAreASmallShareOfTheLinks() {
    List<IndexRun> runs =
        LongStream.range(0, 7)
            .mapToObj(
                i ->
                    new IndexRun(
                        i,
                        new PositionRange(i * RUN_LINKS, (i + 1) * RUN_LINKS),
                        0,
                        0,
                        0,
                        IndexRun.Layout.NO_LATE_LINKS))
            .toList();

    assertThat(MergePolicy.next(runs, Long.MAX_VALUE, 300_000_000)).isEmpty();
    assertThat(MergePolicy.next(runs, Long.MAX_VALUE, 1_000_000_000)).isEqualTo(runs);
  }
}
