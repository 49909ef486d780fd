package io.ringstream.forest.bulk;

import io.ringstream.forest.file.ForestFileId.Kind;
import io.ringstream.forest.pairs.AnchorFile;
import io.ringstream.forest.pairs.AnchorNumbers;
import io.ringstream.forest.pairs.EarlierEntries;
import io.ringstream.forest.pairs.NumberSet;
import io.ringstream.forest.pairs.PairBlock;
import io.ringstream.forest.pairs.PairFile;
import org.jspecify.annotations.Nullable;

/**
 * One partition of this build's table of pairs: the earlier table's entries that are not forgotten,
 * merged with those that the first steps have sent. Any replica of the partition gets the same.
 *
 * <p>Every pass gives the anchors the same numbers, so what one task has found out about a number
 * means the same to the next.
 */
final class TableRows {
  // What an entry is to its row.
  static final byte CONTINUES = 0;
  static final byte STARTS_SATELLITE = 1;
  static final byte STARTS_ANCHOR = 2;

  /** The entries that were read last. */
  final PairBlock block = new PairBlock();

  final byte[] roles = new byte[PairBlock.MAX_ENTRIES];

  final AnchorNumbers numbers;

  private final TaskContext context;
  private final RecordSorter sent;
  private final Anchors anchors;
  private final boolean writes;
  private int earlierAt;
  private boolean hasEarlierEnded;
  private final long[] unnumbered = new long[PairBlock.MAX_ENTRIES];

  // The row of the latest entry.
  private boolean hasRow;
  private long rowLow;
  private long rowHigh;

  // The next entry of those that were sent.
  private boolean hasFresh;
  private long freshLow;
  private long freshHigh;
  private long freshOtherLow;
  private long freshOtherHigh;
  private long freshWitness;
  private long freshHour;

  // Opened on first use, because a constructor that fails cannot be closed.
  private @Nullable EarlierEntries earlier;
  private PairFile.@Nullable Writer pairFile;
  private AnchorFile.@Nullable Writer anchorFile;

  /**
   * It has the task collect the channels {@code ENTRIES} and {@code ANCHORS}.
   *
   * @param eighths of the task's memory, for those. The anchors' numbers take over four more.
   * @param writes whether it also writes what is read to the base's files
   */
  TableRows(PartitionTask task, double eighths, boolean writes) {
    this.context = task.context;
    this.writes = writes;
    numbers = new AnchorNumbers(context.spec.numberedAnchors(), context::newMemory);
    sent = task.collectSorted(Channel.ENTRIES, 4, 0.75 * eighths);
    anchors = new Anchors(task, 0.25 * eighths);
  }

  /** Fills the block, perhaps with nothing. Returns false once there is nothing more to do. */
  boolean read() {
    EarlierEntries old = earlier();
    if (earlierAt == old.block.size && !hasEarlierEnded) {
      earlierAt = 0;
      hasEarlierEnded = !old.readBlock();
    }
    block.size = 0;
    if (hasEarlierEnded && !hasFresh) {
      return writes && pairFile().addSomeAnchors();
    }
    while (block.size < PairBlock.MAX_ENTRIES
        && (hasEarlierEnded ? hasFresh : earlierAt < old.block.size)) {
      mergeNext(old.block);
    }
    numberAnchors();
    findRoles();
    if (writes && block.size > 0) {
      pairFile().add(block);
    }
    return true;
  }

  /** Takes, in order, every name that is some entry's other end, and none that is in no link. */
  void keepAnchor(long low, long high) {
    anchorFile().add(low, high);
  }

  /** All entries must have been read. */
  void commit() {
    pairFile().commit();
    anchorFile().commit();
  }

  private void mergeNext(PairBlock old) {
    int order = !hasFresh ? -1 : hasEarlierEnded ? 1 : compareWithFresh(old);
    int at = block.size++;
    if (order < 0 || (order == 0 && old.hour[earlierAt] > freshHour)) {
      block.set(at, old, earlierAt);
    } else {
      block.low[at] = freshLow;
      block.high[at] = freshHigh;
      block.anchor[at] = order == 0 ? old.anchor[earlierAt] : AnchorNumbers.NONE;
      block.otherLow[at] = freshOtherLow;
      block.otherHigh[at] = freshOtherHigh;
      block.witness[at] = freshWitness;
      block.hour[at] = freshHour;
    }
    if (order <= 0) {
      earlierAt++;
    }
    if (order >= 0) {
      advanceFresh();
    }
  }

  private int compareWithFresh(PairBlock old) {
    if (old.low[earlierAt] != freshLow) {
      return Long.compareUnsigned(old.low[earlierAt], freshLow);
    }
    if (old.high[earlierAt] != freshHigh) {
      return Long.compareUnsigned(old.high[earlierAt], freshHigh);
    }
    long otherLow = numbers.otherLow(old, earlierAt);
    return otherLow != freshOtherLow
        ? Long.compareUnsigned(otherLow, freshOtherLow)
        : Long.compareUnsigned(numbers.otherHigh(old, earlierAt), freshOtherHigh);
  }

  private void numberAnchors() {
    int count = 0;
    for (int at = 0; at < block.size; at++) {
      if (block.anchor[at] == AnchorNumbers.NONE) {
        unnumbered[count++] = block.otherHigh[at];
      }
    }
    numbers.prefetch(unnumbered, count);
    for (int at = 0; count > 0; at++) {
      if (block.anchor[at] == AnchorNumbers.NONE) {
        block.anchor[at] = numbers.add(block.otherLow[at], block.otherHigh[at]);
        count--;
      }
    }
  }

  private void findRoles() {
    for (int at = 0; at < block.size; at++) {
      long low = block.low[at];
      long high = block.high[at];
      if (low == rowLow && high == rowHigh && hasRow) {
        roles[at] = CONTINUES;
      } else {
        roles[at] = anchors.contains(low, high) ? STARTS_ANCHOR : STARTS_SATELLITE;
        hasRow = true;
        rowLow = low;
        rowHigh = high;
      }
    }
  }

  /** Several shards may have sent one pair. */
  private void advanceFresh() {
    hasFresh = sent.hasRecord();
    if (!hasFresh) {
      return;
    }
    freshLow = sent.get(0);
    freshHigh = sent.get(1);
    freshOtherLow = sent.get(2);
    freshOtherHigh = sent.get(3);
    freshHour = -1;
    do {
      if (sent.get(5) > freshHour) {
        freshWitness = sent.get(4);
        freshHour = sent.get(5);
      }
      sent.advance();
    } while (sent.isAt(freshLow, freshHigh)
        && sent.get(2) == freshOtherLow
        && sent.get(3) == freshOtherHigh);
  }

  private EarlierEntries earlier() {
    if (earlier == null) {
      earlier =
          new EarlierEntries(context.tableSource(), () -> context.openEarlier(Kind.PAIRS), numbers);
      advanceFresh();
    }
    return earlier;
  }

  private PairFile.Writer pairFile() {
    if (pairFile == null) {
      var used = new NumberSet(numbers.capacity, context::newMemory);
      pairFile = new PairFile.Writer(context.newBaseFile(Kind.PAIRS), numbers, used);
    }
    return pairFile;
  }

  private AnchorFile.Writer anchorFile() {
    if (anchorFile == null) {
      anchorFile = new AnchorFile.Writer(context.newBaseFile(Kind.ANCHORS));
    }
    return anchorFile;
  }
}
