package io.ringstream.forest.bulk;

import io.ringstream.forest.file.ForestFileId.Kind;
import io.ringstream.forest.pairs.AnchorFile;
import io.ringstream.forest.pairs.EarlierEntries;
import io.ringstream.forest.pairs.PairFile;
import org.jspecify.annotations.Nullable;

/**
 * One partition of this build's table of pairs: the earlier table's entries that are not forgotten,
 * merged with those that the first steps have sent. Any replica of the partition gets the same.
 */
final class TableRows {
  /** A record is: the row's name | the witness at that end | the other name. */
  static final int WIDTH = 5;

  /** This bit of the witness is set if the row's name is an anchor. */
  static final long ANCHOR = 1;

  private final TaskContext context;
  private final RecordSorter sent;
  private final Anchors anchors;
  private final boolean writes;
  private final PairFile.Entry fresh = new PairFile.Entry();
  private boolean hasFresh;

  // Opened on first use, because a constructor that fails cannot be closed.
  private @Nullable EarlierEntries earlier;
  private PairFile.@Nullable Writer pairFile;
  private AnchorFile.@Nullable Writer anchorFile;

  /**
   * It has the task collect the channels {@code ENTRIES} and {@code ANCHORS}.
   *
   * @param eighths of the task's memory
   * @param writes whether it also writes what is read to the base's files
   */
  TableRows(PartitionTask task, double eighths, boolean writes) {
    this.context = task.context;
    this.writes = writes;
    sent = task.collectSorted(Channel.ENTRIES, 4, 0.75 * eighths);
    anchors = new Anchors(task, 0.25 * eighths);
  }

  /** Returns how many longs it has filled, which may be 0, or -1 after the last record. */
  int read(long[] into) {
    EarlierEntries old = earlier();
    int end = 0;
    for (int left = into.length / WIDTH; left > 0; left--) {
      if (!old.hasEntry() && !hasFresh) {
        return end > 0 ? end : -1;
      }
      int order = !hasFresh ? -1 : !old.hasEntry() ? 1 : old.entry().comparePair(fresh);
      boolean takesOld = order <= 0 && !old.isForgotten();
      if (order >= 0 && !(takesOld && old.entry().hour > fresh.hour)) {
        end = put(fresh, into, end);
      } else if (takesOld) {
        end = put(old.entry(), into, end);
      }
      if (order <= 0) {
        old.advance();
      }
      if (order >= 0) {
        advanceFresh();
      }
    }
    return end;
  }

  /** Takes, in order, every name that is some entry's other end, and none that is in no link. */
  void keepAnchor(long low, long high) {
    anchorFile().add(low, high);
  }

  /** All records must have been read. */
  void commit() {
    pairFile().commit();
    anchorFile().commit();
  }

  private int put(PairFile.Entry entry, long[] into, int at) {
    into[at] = entry.low;
    into[at + 1] = entry.high;
    into[at + 2] = anchors.contains(entry.low, entry.high) ? entry.witness | ANCHOR : entry.witness;
    into[at + 3] = entry.otherLow;
    into[at + 4] = entry.otherHigh;
    if (writes) {
      pairFile().add(entry);
    }
    return at + WIDTH;
  }

  /** Several shards may have sent one pair. */
  private void advanceFresh() {
    hasFresh = sent.hasRecord();
    if (!hasFresh) {
      return;
    }
    fresh.low = sent.get(0);
    fresh.high = sent.get(1);
    fresh.otherLow = sent.get(2);
    fresh.otherHigh = sent.get(3);
    fresh.hour = -1;
    do {
      if (sent.get(5) > fresh.hour) {
        fresh.witness = sent.get(4);
        fresh.hour = (int) sent.get(5);
      }
      sent.advance();
    } while (sent.isAt(fresh.low, fresh.high)
        && sent.get(2) == fresh.otherLow
        && sent.get(3) == fresh.otherHigh);
  }

  private EarlierEntries earlier() {
    if (earlier == null) {
      earlier = new EarlierEntries(context.tableSource(), () -> context.openEarlier(Kind.PAIRS));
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
