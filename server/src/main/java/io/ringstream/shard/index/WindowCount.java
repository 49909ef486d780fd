package io.ringstream.shard.index;

import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import java.io.IOException;
import java.util.BitSet;

/**
 * Writes the main file of one window of {@link PairCounts}. Each <i>pass</i> counts as many of the
 * busy names as fit in memory. A name whose pairs alone do not fit is left out.
 */
final class WindowCount implements AutoCloseable {
  /** The passes may fill the memory this many times. That bounds their time, and the file. */
  private static final int MAX_FILLINGS = 5;

  private final LinkStore store;
  private final BusyNames busy;
  private final PairFileWriter file;
  private final long seed;
  private final long heapBytes;
  private final BitSet counted = new BitSet();
  private int next;
  private long linksPerPass;
  private long filledBytes;

  WindowCount(LinkStore store, BusyNames busy, PairFileWriter file, long seed, long heapBytes) {
    this.store = store;
    this.busy = busy;
    this.file = file;
    this.seed = seed;
    this.heapBytes = heapBytes;
    linksPerPass = heapBytes / 32;
  }

  /** Whether a purge or a gap has touched its links. */
  boolean isObsolete() {
    return file.isObsolete() || store.gaps().stream().anyMatch(file.span()::overlaps);
  }

  /** How much of its allowance it has used. From 1 on, the remaining names are left out. */
  double usedShare() {
    return filledBytes / (double) (MAX_FILLINGS * heapBytes);
  }

  /** Makes one pass, and returns whether the file is published. */
  boolean step() throws IOException {
    if (hasMore()) {
      pass();
    }
    if (hasMore()) {
      return false;
    }
    // A purge goes by the file's span and times, so it would miss a name that has no link in them.
    file.publish(busy.names, name -> counted.get(name) && busy.links[name] > 0);
    return true;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private boolean hasMore() {
    return next < busy.names.size() && usedShare() < 1;
  }

  private void pass() throws IOException {
    int end = next;
    long links = 0;
    do {
      links += busy.links[end++];
    } while (end < busy.links.length && links + busy.links[end] <= linksPerPass);
    var some = new BitSet();
    some.set(next, end);
    var table = new PairTable(seed, busy.names.only(some), heapBytes);
    for (PositionRange span : busy.spansOf(next, end)) {
      if (!LayerRows.scan(store, span, busy.lateBeforeMillis, IndexLayer.MAIN, table)) {
        filledBytes += heapBytes;
        if (end == next + 1) {
          next = end;
        } else {
          linksPerPass = links / 3;
        }
        return;
      }
    }
    file.addPairs(table, next);
    counted.or(some);
    next = end;
    filledBytes += table.heapBytes();
    linksPerPass =
        Math.min(2 * linksPerPass + 1, links * (heapBytes * 2 / 3) / table.heapBytes() + 1);
  }
}
