package io.ringstream.forest.bulk;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import io.ringstream.forest.pairs.PairBlock;
import java.lang.foreign.MemorySegment;

/**
 * Goes through a partition's satellites in order, each with the group of its anchor. The replies to
 * the {@link WeighTask} are needed in the order of their tickets, each when its anchor is first
 * met. The anchors of a group share one's values if they can, so that those stay in the cache.
 */
final class SatelliteLabels {
  // The values of an anchor.
  private static final int GROUP_LOW = 0;
  private static final int GROUP_HIGH = 1;
  private static final int GROUP_SIZE = 2;

  private final TableRows table;
  private final PairBlock block;
  private final VertexBatch anchors;
  private final RecordSorter replies;
  private final long[] reply = new long[Channel.LABELS.width];

  /** For each anchor, the one whose values it shares. */
  private final MemorySegment holders;

  /** By a hash of their groups. One that has changed since is never taken for another. */
  private final int[] recentHolders;

  // The block's satellites.
  private final int[] entries = new int[PairBlock.MAX_ENTRIES];
  private final int[] holderOfEntry = new int[PairBlock.MAX_ENTRIES];
  private int count;
  private int current;

  /** It takes less than a sixteenth of the task's memory. */
  SatelliteLabels(TaskContext context, TableRows table) {
    this.table = table;
    block = table.block;
    anchors = table.batch;
    var keys = new RecordSorter.Keys(1, anchors.ticket(0), anchors.ticket(anchors.room()));
    replies = context.newSorter(reply.length, keys, 0.25);
    holders = context.newMemory((long) anchors.room() * Integer.BYTES);
    recentHolders = new int[context.spec.cacheEntries()];
  }

  /** Takes the replies that are its own out of the records, and returns the length of the rest. */
  int takeOwn(long[] records, int length) {
    int rest = 0;
    for (int at = 0; at < length; at += reply.length) {
      if (TableRows.isOwnTicket(records[at])) {
        System.arraycopy(records, at, reply, 0, reply.length);
        replies.add(reply, reply.length);
      } else {
        System.arraycopy(records, at, records, rest, reply.length);
        rest += reply.length;
      }
    }
    return rest;
  }

  /** Reads on when there is no current satellite. Returns false if the table had ended before. */
  boolean readBlock() {
    if (anchors.room() == 0) {
      anchors.startNextBatch();
    }
    boolean hasMore = table.read();
    for (int anchor = block.firstNewAnchor; anchor < anchors.size(); anchor++) {
      holders.setAtIndex(JAVA_INT_UNALIGNED, anchor, takeReply(anchor));
    }
    current = 0;
    count = 0;
    for (int at = 0; at < block.size; at++) {
      entries[count] = at;
      holderOfEntry[count] = holders.getAtIndex(JAVA_INT_UNALIGNED, block.anchor[at]);
      count += table.roles[at] == TableRows.STARTS_SATELLITE ? 1 : 0;
    }
    return hasMore;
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

  long groupLow() {
    return anchors.get(holderOfEntry[current], GROUP_LOW);
  }

  long groupHigh() {
    return anchors.get(holderOfEntry[current], GROUP_HIGH);
  }

  long groupSize() {
    long size = anchors.get(holderOfEntry[current], GROUP_SIZE);
    checkState(size > 0, "the table has a satellite that was not weighed");
    return size;
  }

  /** Returns the anchor's holder. An anchor without satellites has no reply. */
  private int takeReply(int anchor) {
    anchors.set(anchor, GROUP_SIZE, 0);
    if (!replies.hasRecord() || replies.get(0) != anchors.ticket(anchor)) {
      return anchor;
    }
    long low = replies.get(1);
    long high = replies.get(2);
    anchors.set(anchor, GROUP_LOW, low);
    anchors.set(anchor, GROUP_HIGH, high);
    anchors.set(anchor, GROUP_SIZE, replies.get(3));
    replies.advance();
    int slot = (int) low & (recentHolders.length - 1);
    int holder = recentHolders[slot];
    if (holder >= anchor
        || anchors.get(holder, GROUP_SIZE) == 0
        || anchors.get(holder, GROUP_LOW) != low
        || anchors.get(holder, GROUP_HIGH) != high) {
      recentHolders[slot] = anchor;
    }
    return recentHolders[slot];
  }
}
