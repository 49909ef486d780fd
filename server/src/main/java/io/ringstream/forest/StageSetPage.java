package io.ringstream.forest;

import io.ringstream.model.Label;
import java.util.Arrays;

/**
 * Some of one stage's sets, in columns. Each is a group unless a later stage has joined it to more.
 *
 * @param roots the block of each, or for a piece a place from {@link #FIRST_PIECE} on. A page has
 *     only one of those kinds.
 * @param labels two longs each, like {@code ids}
 * @param reached the first block that was not looked at, or {@link #END}
 */
public record StageSetPage(int[] roots, long[] labels, long[] ids, long[] sizes, int reached) {
  /** The stage has no further sets. */
  public static final int END = Integer.MAX_VALUE;

  /** A search goes on from here with the stage's pieces, once it has passed the blocks. */
  public static final int FIRST_PIECE = 1 << 26;

  /** Where a search goes on after the blocks of a stage that has so many zones of pieces. */
  static int afterBlocks(int pieceZones) {
    return pieceZones == 0 ? END : FIRST_PIECE;
  }

  public int count() {
    return roots.length;
  }

  public Label label(int candidate) {
    return new Label(labels[2 * candidate], labels[2 * candidate + 1]);
  }

  public Label id(int candidate) {
    return new Label(ids[2 * candidate], ids[2 * candidate + 1]);
  }

  /** Collects up to a given number of sets. */
  static final class Builder {
    private final int[] roots;
    private final long[] labels;
    private final long[] ids;
    private final long[] sizes;
    private int count;

    Builder(int limit) {
      this.roots = new int[limit];
      this.labels = new long[2 * limit];
      this.ids = new long[2 * limit];
      this.sizes = new long[limit];
    }

    boolean isFull() {
      return count == roots.length;
    }

    void add(int root, Label label, Label id, long size) {
      roots[count] = root;
      labels[2 * count] = label.high();
      labels[2 * count + 1] = label.low();
      ids[2 * count] = id.high();
      ids[2 * count + 1] = id.low();
      sizes[count++] = size;
    }

    StageSetPage build(int reached) {
      return new StageSetPage(
          Arrays.copyOf(roots, count),
          Arrays.copyOf(labels, 2 * count),
          Arrays.copyOf(ids, 2 * count),
          Arrays.copyOf(sizes, count),
          reached);
    }
  }
}
