package io.ringstream.forest;

import io.ringstream.model.Label;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Some of one stage's sets, in columns. Each is a group unless a later stage has joined it to more.
 *
 * @param labels two longs each
 * @param reached the first block that was not looked at, or {@link #END}
 */
public record StageSetPage(int[] roots, long[] labels, long[] sizes, int reached) {
  /** The stage has no further sets. */
  public static final int END = Integer.MAX_VALUE;

  public int count() {
    return roots.length;
  }

  public Label label(int candidate) {
    return new Label(labels[2 * candidate], labels[2 * candidate + 1]);
  }

  /** Only the candidates at those places. */
  public StageSetPage only(int[] kept) {
    return new StageSetPage(
        Arrays.stream(kept).map(i -> roots[i]).toArray(),
        IntStream.range(0, 2 * kept.length)
            .mapToLong(half -> labels[2 * kept[half / 2] + half % 2])
            .toArray(),
        Arrays.stream(kept).mapToLong(i -> sizes[i]).toArray(),
        reached);
  }

  /** Collects up to a given number of sets. */
  static final class Builder {
    private final int[] roots;
    private final long[] labels;
    private final long[] sizes;
    private int count;

    Builder(int limit) {
      this.roots = new int[limit];
      this.labels = new long[2 * limit];
      this.sizes = new long[limit];
    }

    boolean isFull() {
      return count == roots.length;
    }

    void add(int root, long high, long low, long size) {
      roots[count] = root;
      labels[2 * count] = high;
      labels[2 * count + 1] = low;
      sizes[count++] = size;
    }

    StageSetPage build(int reached) {
      return new StageSetPage(
          Arrays.copyOf(roots, count),
          Arrays.copyOf(labels, 2 * count),
          Arrays.copyOf(sizes, count),
          reached);
    }
  }
}
