package io.ringstream.shard.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.shard.store.PositionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MergePolicyTest {
  private static final long RUN_LINKS = 35_000_000;

  @Test
  void largeRunsAreMergedOnlyIfTheyAreASmallShareOfTheLinks() {
    List<IndexRun> runs = adjacent(LongStream.generate(() -> RUN_LINKS).limit(7));

    assertThat(MergePolicy.next(runs, Long.MAX_VALUE, 300_000_000, false)).isEmpty();
    assertThat(MergePolicy.next(runs, Long.MAX_VALUE, 1_000_000_000, true)).isEqualTo(runs);
  }

  @ParameterizedTest
  @CsvSource({"41000, 41000, 5", "41000, 166000, 5", "135000, 166000, 3"})
  void aFullShardHasFewRunsAndItsLinksAreMergedFewTimes(int shortest, int longest, int maxMerges) {
    var random = new Random(1);
    var runs = new ArrayList<IndexRun>();
    long merged = 0;
    long end = 0;
    while (end < 1_450_000_000) {
      runs.add(run(end, end + (random.nextInt(5) == 0 ? longest : shortest)));
      end = runs.getLast().span().to();
      boolean mayWait = runs.getLast().span().length() > 100_000;
      for (List<IndexRun> inputs;
          !(inputs = MergePolicy.next(runs, end, end, mayWait)).isEmpty(); ) {
        IndexRun result = run(inputs.getFirst().span().from(), inputs.getLast().span().to());
        runs.set(runs.indexOf(inputs.getFirst()), result);
        runs.removeAll(inputs);
        merged += result.span().length();
      }
      assertThat(runs.size()).isLessThan(80);
    }
    assertThat(merged).isLessThan(maxMerges * end);
  }

  private static List<IndexRun> adjacent(LongStream lengths) {
    var runs = new ArrayList<IndexRun>();
    lengths.forEach(
        length -> {
          long from = runs.isEmpty() ? 0 : runs.getLast().span().to();
          runs.add(run(from, from + length));
        });
    return runs;
  }

  private static IndexRun run(long from, long to) {
    return new IndexRun(from, new PositionRange(from, to), 0, 0, 0, IndexRun.Layout.NO_LATE_LINKS);
  }
}
