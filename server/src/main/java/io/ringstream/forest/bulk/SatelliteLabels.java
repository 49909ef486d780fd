package io.ringstream.forest.bulk;

/**
 * Gives each satellite of a partition the group of its anchor. The replies to the {@link WeighTask}
 * are needed in the order of their tickets, each when its anchor is first met.
 */
final class SatelliteLabels {
  // The values of an anchor.
  static final int GROUP_LOW = 0;
  static final int GROUP_HIGH = 1;
  static final int GROUP_SIZE = 2;

  final SatelliteReader satellites;

  private final VertexBatch anchors;
  private final RecordSorter replies;
  private final long[] reply = new long[Channel.LABELS.width];

  /** Beside the reader's, it takes a sixteenth of the task's memory. */
  SatelliteLabels(TaskContext context, TableRows rows) {
    satellites = new SatelliteReader(context, rows, (_, _, _, _, _) -> {});
    anchors = satellites.anchors;
    var keys = new RecordSorter.Keys(1, anchors.ticket(0), anchors.ticket(anchors.room()));
    replies = context.newSorter(reply.length, keys, 0.5);
  }

  /** Takes the replies that are its own out of the block, and returns the length of the rest. */
  int takeOwn(long[] block, int length) {
    int rest = 0;
    for (int at = 0; at < length; at += reply.length) {
      if (SatelliteReader.isOwnTicket(block[at])) {
        System.arraycopy(block, at, reply, 0, reply.length);
        replies.add(reply, reply.length);
      } else {
        System.arraycopy(block, at, block, rest, reply.length);
        rest += reply.length;
      }
    }
    return rest;
  }

  /** The number of the current satellite's anchor. Each satellite must be asked for in turn. */
  int anchor() {
    if (anchors.room() == 0) {
      anchors.startNextBatch();
    }
    int known = anchors.size();
    int number = anchors.add(satellites.anchorLow(), satellites.anchorHigh());
    if (number == known) {
      if (!replies.hasRecord() || replies.get(0) != anchors.ticket(number)) {
        throw new IllegalStateException("the table's rows are not those that were weighed");
      }
      anchors.set(number, GROUP_LOW, replies.get(1));
      anchors.set(number, GROUP_HIGH, replies.get(2));
      anchors.set(number, GROUP_SIZE, replies.get(3));
      replies.advance();
    }
    return number;
  }

  long get(int anchor, int value) {
    return anchors.get(anchor, value);
  }
}
