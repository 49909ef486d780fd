package io.ringstream.forest.pairs;

import io.ringstream.forest.file.PagedFile;
import io.ringstream.model.Label;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Goes through a partition of the earlier table block by block, without the entries that a build
 * forgets. It first restores that table's numbers of the anchors, as far as there is room.
 */
public final class EarlierEntries {
  private static final int FILTER_WORDS = 512;

  /** The entries that were read last. There may be none, though more follow. */
  public final PairBlock block = new PairBlock();

  private final PairFile.@Nullable Reader reader;
  private final AnchorNumbers numbers;
  private final int forgottenHours;
  private final Set<Label> forgottenNames;
  private final Set<Integer> forgottenNumbers = new HashSet<>();

  /** A bit for each forgotten name and number, which spares nearly all others the sets. */
  private final long[] filter = new long[FILTER_WORDS];

  private int restored;

  /** It opens the file only if the source has a table. */
  public EarlierEntries(TableSource source, Supplier<PagedFile> file, AnchorNumbers numbers) {
    this.numbers = numbers;
    forgottenHours = source.forgottenHours();
    forgottenNames = Set.copyOf(source.forgottenNames());
    forgottenNames.forEach(name -> addToFilter(name.low()));
    reader = source.hasTable() ? new PairFile.Reader(file.get()) : null;
  }

  /** Returns false if there is no further block. */
  public boolean readBlock() {
    if (reader == null) {
      return false;
    }
    int count = Math.min(reader.numbers, numbers.capacity) - restored;
    if (count > 0) {
      restoreNumbers(reader, Math.min(count, PairBlock.MAX_ENTRIES));
      return true;
    }
    reader.read(block);
    int read = block.size;
    block.size = 0;
    for (int at = 0; at < read; at++) {
      if (block.anchor[at] >= numbers.capacity) {
        // The earlier build had more memory.
        reader.readAnchors(block.anchor[at], 1, block.otherLow, block.otherHigh, at);
        block.anchor[at] = AnchorNumbers.NONE;
      }
      if (!hasForgottenName(at)) {
        if (at > block.size) {
          block.set(block.size, block, at);
        }
        block.size += block.hour[at] >= forgottenHours ? 1 : 0;
      }
    }
    return read > 0;
  }

  private void restoreNumbers(PairFile.Reader from, int count) {
    from.readAnchors(restored, count, block.otherLow, block.otherHigh, 0);
    numbers.restore(restored, block.otherLow, block.otherHigh, count);
    for (int at = 0; at < count; at++, restored++) {
      if (isForgotten(block.otherLow[at], block.otherHigh[at])) {
        forgottenNumbers.add(restored);
        addToFilter(restored);
      }
    }
  }

  private boolean hasForgottenName(int at) {
    int anchor = block.anchor[at];
    return isForgotten(block.low[at], block.high[at])
        || (anchor == AnchorNumbers.NONE
            ? isForgotten(block.otherLow[at], block.otherHigh[at])
            : passesFilter(anchor) && forgottenNumbers.contains(anchor));
  }

  private boolean isForgotten(long low, long high) {
    return passesFilter(low) && forgottenNames.contains(new Label(high, low));
  }

  private void addToFilter(long key) {
    filter[wordOf(key)] |= 1L << key;
  }

  private boolean passesFilter(long key) {
    return (filter[wordOf(key)] & (1L << key)) != 0;
  }

  private static int wordOf(long key) {
    return (int) (key >>> 6) & (FILTER_WORDS - 1);
  }
}
