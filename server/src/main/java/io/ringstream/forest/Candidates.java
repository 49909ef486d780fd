package io.ringstream.forest;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Some of one stage's sets, in columns. Each is a group unless a later stage has joined it to more.
 *
 * @param labels two longs each
 * @param reached the first block that was not looked at
 */
public record Candidates(int[] roots, long[] labels, long[] sizes, int reached) {
  public int count() {
    return roots.length;
  }

  public Label label(int candidate) {
    return new Label(labels[2 * candidate], labels[2 * candidate + 1]);
  }

  /** Only the candidates at those places. */
  public Candidates only(int[] kept) {
    return new Candidates(
        Arrays.stream(kept).map(i -> roots[i]).toArray(),
        IntStream.range(0, 2 * kept.length)
            .mapToLong(half -> labels[2 * kept[half / 2] + half % 2])
            .toArray(),
        Arrays.stream(kept).mapToLong(i -> sizes[i]).toArray(),
        reached);
  }
}
