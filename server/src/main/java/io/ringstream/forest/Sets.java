package io.ringstream.forest;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/** Reads a stage's sets as they were when a census passed, a few milliseconds' work at a time. */
public final class Sets {
  private static final int SLICE_BLOCKS = 1 << 19;

  private final Blocks blocks;
  private final Changes changes;
  private final Census.Moment moment;

  /** The first {@code limit} sets of those sizes, whose roots are {@code fromBlock} or after. */
  public record Search(int fromBlock, long minSize, long maxSize, int limit) {}

  Sets(Blocks blocks, Changes changes, Census.Moment moment) {
    this.blocks = blocks;
    this.changes = changes;
    this.moment = moment;
  }

  /** It may stop early. Empty if so many sets have changed that the moment is forgotten. */
  public Optional<Candidates> find(Search search) {
    if (!changes.reachesBackTo(moment.changes())) {
      return Optional.empty();
    }
    int block = search.fromBlock();
    int end = Math.min(moment.blocks(), block + SLICE_BLOCKS);
    long[] notes = changes.since(moment.changes(), block, end);
    int[] roots = new int[search.limit()];
    long[] sizes = new long[search.limit()];
    int count = 0;
    for (int note = 0; block < end && count < search.limit(); block++) {
      long size =
          note < notes.length && Changes.root(notes[note]) == block
              ? Changes.size(notes[note++])
              : blocks.isRoot(block) ? blocks.size(block) : 0;
      if (size >= search.minSize() && size <= search.maxSize()) {
        roots[count] = block;
        sizes[count++] = size;
      }
    }
    roots = Arrays.copyOf(roots, count);
    return Optional.of(new Candidates(roots, labels(roots), Arrays.copyOf(sizes, count), block));
  }

  /**
   * The places of the labels that were not here yet. An earlier stage's set comes here only to be
   * joined to something, so the others were no longer groups.
   */
  public int[] strangers(long[] labels) {
    int[] found = blocks.findAll(labels, labels.length / 2);
    return IntStream.range(0, found.length)
        .filter(i -> found[i] == Blocks.NONE || found[i] >= moment.blocks())
        .toArray();
  }

  private long[] labels(int[] roots) {
    long[] labels = new long[2 * roots.length];
    for (int i = 0; i < roots.length; i++) {
      labels[2 * i] = blocks.high(roots[i]);
      labels[2 * i + 1] = blocks.low(roots[i]);
    }
    return labels;
  }
}
