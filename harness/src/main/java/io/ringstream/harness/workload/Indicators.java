package io.ringstream.harness.workload;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Lists of names to watch. */
public final class Indicators {
  private Indicators() {}

  /** One name from each of {@code count} batches, evenly spread over the first {@code batches}. */
  public static List<String> from(Workload workload, int batches, int count, long seed) {
    var random = new SplittableRandom(seed);
    return IntStream.range(0, count)
        .mapToObj(i -> workload.batch((int) ((long) i * batches / count)))
        .map(batch -> workload.name(batch.dst()[random.nextInt(batch.size())]))
        .distinct()
        .toList();
  }

  /** Names that no workload has, as most of a threat feed is never seen. */
  public static List<String> unseen(int count) {
    return IntStream.range(0, count).mapToObj(i -> "domain:bad-" + i + ".invalid").toList();
  }
}
