package io.ringstream.forest.bulk;

import io.ringstream.forest.file.ForestFileId.Kind;
import io.ringstream.forest.pairs.AnchorFile;
import io.ringstream.forest.pairs.EarlierEntries;
import io.ringstream.forest.pairs.PairBlock;
import io.ringstream.forest.pairs.PairFile;
import org.jspecify.annotations.Nullable;

/**
 * One partition of this build's table of pairs: the earlier table's entries that are not forgotten,
 * merged with those that the first steps have sent. Any replica of the partition gets the same.
 *
 * <p>The entries' other ends are numbered in batches. Every pass over the table numbers them alike,
 * so a ticket that one task has sent means the same to the next.
 */
final class TableRows {
  // What an entry is to its row.
  static final byte CONTINUES = 0;
  static final byte STARTS_SATELLITE = 1;
  static final byte STARTS_ANCHOR = 2;

  /** The tickets of these batches differ from those that settling gives the anchors' own names. */
  private static final int FIRST_BATCH = 1 << 23;

  /** The entries that were read last. Their anchors are all in the current batch. */
  final PairBlock block = new PairBlock();

  final byte[] roles = new byte[PairBlock.MAX_ENTRIES];

  /** When this is full, the user must start the next batch before it reads on. */
  final VertexBatch batch;

  private final TaskContext context;
  private final RecordSorter sent;
  private final Anchors anchors;
  private final boolean writes;
  private int earlierAt;
  private boolean hasEarlierEnded;
  private boolean wasFull;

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
   * @param eighths of the task's memory, for those. The anchors' numbers take nearly three more.
   * @param writes whether it also writes what is read to the base's files
   */
  TableRows(PartitionTask task, double eighths, boolean writes) {
    this.context = task.context;
    this.writes = writes;
    batch = new VertexBatch(context, context.spec.weightsPerBatch(), FIRST_BATCH);
    sent = task.collectSorted(Channel.ENTRIES, 4, 0.75 * eighths);
    anchors = new Anchors(task, 0.25 * eighths);
  }

  static boolean isOwnTicket(long ticket) {
    return VertexBatch.batchOf(ticket) >= FIRST_BATCH;
  }

  /** Fills the block, perhaps with nothing. Returns false if the table had ended before. */
  boolean read() {
    EarlierEntries old = earlier();
    if (wasFull) {
      old.clearNewNumbers();
    }
    if (earlierAt == old.block.size && !hasEarlierEnded) {
      earlierAt = 0;
      hasEarlierEnded = !old.readBlock();
    }
    block.size = 0;
    block.firstNewAnchor = batch.size();
    block.newAnchorCount = 0;
    boolean hasMore = hasFresh || !hasEarlierEnded;
    while (block.size < PairBlock.MAX_ENTRIES
        && batch.room() > 0
        && (hasEarlierEnded ? hasFresh : earlierAt < old.block.size)) {
      mergeNext(old);
    }
    wasFull = batch.room() == 0;
    if (writes && block.size > 0) {
      pairFile().add(block);
    }
    return hasMore;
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

  private void mergeNext(EarlierEntries old) {
    PairBlock from = old.block;
    int at = earlierAt;
    int order = !hasFresh ? -1 : hasEarlierEnded ? 1 : compareWithFresh(old);
    if (order < 0 || (order == 0 && from.hour[at] > freshHour)) {
      put(
          from.low[at],
          from.high[at],
          numberOf(old, from.anchor[at]),
          from.witness[at],
          from.hour[at]);
    } else {
      put(freshLow, freshHigh, numberOf(freshOtherLow, freshOtherHigh), freshWitness, freshHour);
    }
    if (order <= 0) {
      earlierAt++;
    }
    if (order >= 0) {
      advanceFresh();
    }
  }

  private int compareWithFresh(EarlierEntries old) {
    PairBlock from = old.block;
    if (from.low[earlierAt] != freshLow) {
      return Long.compareUnsigned(from.low[earlierAt], freshLow);
    }
    if (from.high[earlierAt] != freshHigh) {
      return Long.compareUnsigned(from.high[earlierAt], freshHigh);
    }
    int anchor = from.anchor[earlierAt];
    return old.lowOf(anchor) != freshOtherLow
        ? Long.compareUnsigned(old.lowOf(anchor), freshOtherLow)
        : Long.compareUnsigned(old.highOf(anchor), freshOtherHigh);
  }

  private void put(long low, long high, int anchor, long witness, long hour) {
    int at = block.size++;
    block.low[at] = low;
    block.high[at] = high;
    block.anchor[at] = anchor;
    block.witness[at] = witness;
    block.hour[at] = hour;
    if (low == rowLow && high == rowHigh && hasRow) {
      roles[at] = CONTINUES;
    } else {
      roles[at] = anchors.contains(low, high) ? STARTS_ANCHOR : STARTS_SATELLITE;
      hasRow = true;
      rowLow = low;
      rowHigh = high;
    }
  }

  private int numberOf(EarlierEntries old, int anchor) {
    int number = old.newNumberOf(anchor);
    if (number == EarlierEntries.NO_NUMBER) {
      number = numberOf(old.lowOf(anchor), old.highOf(anchor));
      old.noteNewNumber(anchor, number);
    }
    return number;
  }

  private int numberOf(long low, long high) {
    int number = batch.add(low, high);
    if (number == block.firstNewAnchor + block.newAnchorCount) {
      block.newAnchors[2 * block.newAnchorCount] = low;
      block.newAnchors[2 * block.newAnchorCount++ + 1] = high;
    }
    return number;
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
          new EarlierEntries(
              context.tableSource(), () -> context.openEarlier(Kind.PAIRS), context::newMemory);
      advanceFresh();
    }
    return earlier;
  }

  private PairFile.Writer pairFile() {
    if (pairFile == null) {
      pairFile = new PairFile.Writer(context.newBaseFile(Kind.PAIRS));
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
