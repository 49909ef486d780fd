package io.ringstream.forest.bulk;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.ringstream.forest.pairs.AnchorNumbers;
import io.ringstream.forest.pairs.PairBlock;
import java.lang.foreign.MemorySegment;

/**
 * Goes through a partition's satellites in order, and gives them and its anchors their groups. Most
 * satellites have that of a tally. The replies for the others, and for the anchors, are needed in
 * the order of their tickets.
 */
final class TableLabels {
  static final int BYTES_PER_TALLY = 3 * Long.BYTES;

  private static final int WIDTH = Channel.LABELS.width;

  private final TaskContext context;
  private final TableRows table;
  private final PairBlock block;
  private final MemorySegment tallyOfAnchor;
  private final MemorySegment labelOfTally;
  private final RecordSorter ofSatellites;
  private final RecordSorter ofAnchors;
  private final long[] reply = new long[WIDTH];
  private long talliesEnd;

  // The block's satellites.
  private final int[] entries = new int[PairBlock.MAX_ENTRIES];
  private final int[] tallies = new int[PairBlock.MAX_ENTRIES];
  private int count;
  private int current;
  private long before;
  private boolean hasEnded;

  // The group that was found last.
  long groupLow;
  long groupHigh;
  long groupSize;

  /** It has the task collect the channels {@code TALLIES} and {@code LABELS}. */
  TableLabels(PartitionTask task, TableRows table) {
    this.context = task.context;
    this.table = table;
    block = table.block;
    tallyOfAnchor =
        context.newMemory(
            (long) table.numbers.capacity * Integer.BYTES + Channel.TALLIES.recordBytes());
    labelOfTally = context.newMemory((long) context.spec.tallies() * BYTES_PER_TALLY);
    ofSatellites = newSorter(context, TableTickets.ofSatellite(context.task, 0));
    ofAnchors = newSorter(context, TableTickets.ofFirstAnchor(context.task));
    task.collect(Channel.TALLIES, this::addTallies);
    task.collect(Channel.LABELS, this::addLabels);
  }

  /** Reads on when there is no current satellite. Returns false if the table has ended. */
  boolean readBlock() {
    before += count;
    current = 0;
    count = 0;
    hasEnded = hasEnded || !table.read();
    for (int at = 0; at < block.size; at++) {
      entries[count] = at;
      count += table.roles[at] == TableRows.STARTS_SATELLITE ? 1 : 0;
    }
    // In a loop of its own, so that the misses overlap.
    for (int i = 0; i < count; i++) {
      int anchor = block.anchor[entries[i]];
      tallies[i] =
          anchor == AnchorNumbers.NONE
              ? AnchorSets.NO_TALLY
              : tallyOfAnchor.getAtIndex(JAVA_INT_UNALIGNED, anchor);
    }
    return !hasEnded;
  }

  boolean hasSatellite() {
    return current < count;
  }

  void advance() {
    current++;
  }

  long low() {
    return block.low[entries[current]];
  }

  long high() {
    return block.high[entries[current]];
  }

  /** The current satellite's tree link, at its own end. */
  long link() {
    return block.witness[entries[current]];
  }

  void findGroupOfSatellite() {
    int tally = tallies[current];
    if (tally == AnchorSets.NO_TALLY) {
      findGroup(ofSatellites, TableTickets.ofSatellite(context.task, before + current));
    } else {
      groupLow = labelOfTally.getAtIndex(JAVA_LONG_UNALIGNED, 3L * tally);
      groupHigh = labelOfTally.getAtIndex(JAVA_LONG_UNALIGNED, 3L * tally + 1);
      groupSize = labelOfTally.getAtIndex(JAVA_LONG_UNALIGNED, 3L * tally + 2);
    }
  }

  void findGroupOfAnchor(long ticket) {
    findGroup(ofAnchors, ticket);
  }

  /** A reply is not needed if the satellite's set got a tally later. */
  private void findGroup(RecordSorter replies, long ticket) {
    while (replies.hasRecord() && replies.get(0) < ticket) {
      replies.advance();
    }
    checkState(replies.hasRecord() && replies.get(0) == ticket, "a name was not weighed");
    groupLow = replies.get(1);
    groupHigh = replies.get(2);
    groupSize = replies.get(3);
  }

  private void addTallies(long[] records, int length) {
    for (int at = 0; at < length; at++) {
      tallyOfAnchor.setAtIndex(JAVA_INT_UNALIGNED, talliesEnd++, (int) records[at]);
      tallyOfAnchor.setAtIndex(
          JAVA_INT_UNALIGNED, talliesEnd++, (int) (records[at] >>> Integer.SIZE));
    }
  }

  private void addLabels(long[] records, int length) {
    for (int at = 0; at < length; at += WIDTH) {
      long ticket = records[at];
      if (TableTickets.isOfTally(ticket)) {
        long offset = (long) TableTickets.tallyOf(ticket) * BYTES_PER_TALLY;
        MemorySegment.copy(records, at + 1, labelOfTally, JAVA_LONG_UNALIGNED, offset, WIDTH - 1);
      } else {
        System.arraycopy(records, at, reply, 0, WIDTH);
        (TableTickets.isOfSatellite(ticket) ? ofSatellites : ofAnchors).add(reply, WIDTH);
      }
    }
  }

  /** A partition usually has about an eighth as many names as links. */
  private static RecordSorter newSorter(TaskContext context, long firstTicket) {
    long usualMax = firstTicket + context.spec.links() / context.spec.partitions() / 8;
    return context.newSorter(WIDTH, new RecordSorter.Keys(1, firstTicket, usualMax), 0.2);
  }
}
