package io.ringstream.forest.pairs;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.ringstream.forest.file.PagedFile;
import io.ringstream.model.Label;
import java.lang.foreign.MemorySegment;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Goes through a partition of the earlier table block by block, without the entries that a build
 * forgets. Its user may note a new number for each anchor, so that no entry costs a hash lookup.
 */
public final class EarlierEntries {
  /** The new number of an anchor for which none has been noted. */
  public static final int NO_NUMBER = -1;

  private static final int FORGOTTEN = -2;
  private static final int FILTER_WORDS = 1024;

  /** The entries that were read last. All of them may have been forgotten. */
  public final PairBlock block = new PairBlock();

  private final PairFile.@Nullable Reader reader;
  private final int forgottenHours;
  private final Set<Label> forgottenNames;

  /** A bit for each forgotten name, which spares nearly all others the set. */
  private final long[] filter = new long[FILTER_WORDS];

  // By the file's numbers of the anchors.
  private final int numbers;
  private final MemorySegment fingerprints;
  private final MemorySegment newNumbers;

  private final int[] states = new int[PairBlock.MAX_ENTRIES];

  /** It opens the file only if the source has a table, and takes 20 bytes for each number there. */
  public EarlierEntries(
      TableSource source, Supplier<PagedFile> file, LongFunction<MemorySegment> newMemory) {
    forgottenHours = source.forgottenHours();
    forgottenNames = Set.copyOf(source.forgottenNames());
    forgottenNames.forEach(name -> filter[wordOf(name.low())] |= 1L << name.low());
    reader = source.hasTable() ? new PairFile.Reader(file.get()) : null;
    numbers = reader == null ? 0 : reader.numbers;
    fingerprints = newMemory.apply(2L * Long.BYTES * numbers);
    newNumbers = newMemory.apply((long) Integer.BYTES * numbers);
  }

  /** Returns false if there is no further block. */
  public boolean readBlock() {
    if (reader == null) {
      return false;
    }
    reader.read(block);
    boolean hasBlock = block.size > 0;
    for (int i = 0; i < block.newAnchorCount; i++) {
      long low = block.newAnchors[2 * i];
      long high = block.newAnchors[2 * i + 1];
      int anchor = block.firstNewAnchor + i;
      fingerprints.setAtIndex(JAVA_LONG_UNALIGNED, 2L * anchor, low);
      fingerprints.setAtIndex(JAVA_LONG_UNALIGNED, 2L * anchor + 1, high);
      noteNewNumber(anchor, isForgotten(low, high) ? FORGOTTEN : NO_NUMBER);
    }
    dropForgotten();
    return hasBlock;
  }

  public long lowOf(int anchor) {
    return fingerprints.getAtIndex(JAVA_LONG_UNALIGNED, 2L * anchor);
  }

  public long highOf(int anchor) {
    return fingerprints.getAtIndex(JAVA_LONG_UNALIGNED, 2L * anchor + 1);
  }

  public int newNumberOf(int anchor) {
    return newNumbers.getAtIndex(JAVA_INT_UNALIGNED, anchor);
  }

  public void noteNewNumber(int anchor, int number) {
    newNumbers.setAtIndex(JAVA_INT_UNALIGNED, anchor, number);
  }

  public void clearNewNumbers() {
    for (int anchor = 0; anchor < numbers; anchor++) {
      noteNewNumber(anchor, Math.min(newNumberOf(anchor), NO_NUMBER));
    }
  }

  private void dropForgotten() {
    // In a loop of its own, so that the misses overlap.
    for (int i = 0; i < block.size; i++) {
      states[i] = newNumberOf(block.anchor[i]);
    }
    int kept = 0;
    for (int i = 0; i < block.size; i++) {
      long low = block.low[i];
      long high = block.high[i];
      long hour = block.hour[i];
      block.low[kept] = low;
      block.high[kept] = high;
      block.hour[kept] = hour;
      block.anchor[kept] = block.anchor[i];
      block.witness[kept] = block.witness[i];
      if (states[i] != FORGOTTEN && !isForgotten(low, high)) {
        kept += hour >= forgottenHours ? 1 : 0;
      }
    }
    block.size = kept;
  }

  private boolean isForgotten(long low, long high) {
    return (filter[wordOf(low)] & 1L << low) != 0 && forgottenNames.contains(new Label(high, low));
  }

  private static int wordOf(long low) {
    return (int) (low >>> 6) & (FILTER_WORDS - 1);
  }
}
