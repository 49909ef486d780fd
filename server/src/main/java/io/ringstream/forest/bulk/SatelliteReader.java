package io.ringstream.forest.bulk;

/**
 * Reads a partition's rows of the table of pairs. A <i>satellite</i> is a name that is no anchor.
 * It is a leaf of the base, and hooks on to the anchor of its first pair. Every other pair is an
 * edge between two anchors.
 *
 * <p>All tasks that read the rows put the satellites' anchors in {@link #anchors} in the same
 * order, and start the next batch when that is full. So they agree on every anchor's ticket, and no
 * record is sent or kept for a satellite.
 */
final class SatelliteReader {
  /** The tickets of these batches differ from those that settling gives the anchors' own names. */
  private static final int FIRST_BATCH = 1 << 23;

  private static final int WIDTH = TableRows.WIDTH;
  private static final int MAX_PAIRS_PER_READ = 256;

  /** It takes a quarter of the task's memory. */
  final VertexBatch anchors;

  private final TableRows rows;
  private final EdgeBuffer.Consumer edges;

  /** The satellites' first pairs, of those that were read last. */
  private final long[] pairs = new long[MAX_PAIRS_PER_READ * WIDTH];

  private int at;
  private int end;
  private boolean hasEnded;

  // The row that was read last, and the anchor that stands for it.
  private boolean hasRow;
  private long rowLow;
  private long rowHigh;
  private long vertexLow;
  private long vertexHigh;

  /** An edge's link is {@linkplain #isAtAnchor marked} if its first end is the name in the link. */
  SatelliteReader(TaskContext context, TableRows rows, EdgeBuffer.Consumer edges) {
    this.anchors = new VertexBatch(context, context.spec.weightsPerBatch(), FIRST_BATCH);
    this.rows = rows;
    this.edges = edges;
  }

  static boolean isOwnTicket(long ticket) {
    return VertexBatch.batchOf(ticket) >= FIRST_BATCH;
  }

  static boolean isAtAnchor(long link) {
    return (link & TableRows.ANCHOR) != 0;
  }

  /** Whether there is a current satellite. If not, more may follow until the rows have ended. */
  boolean hasSatellite() {
    return at < end;
  }

  boolean hasEnded() {
    return hasEnded;
  }

  /** Reads on when there is no current satellite, and returns how many pairs it has read. */
  int readSome() {
    int length = rows.read(pairs);
    hasEnded = length < 0;
    at = 0;
    end = 0;
    for (int from = 0; from < length; from += WIDTH) {
      take(pairs[from], pairs[from + 1], pairs[from + 2], pairs[from + 3], pairs[from + 4]);
    }
    anchors.prefetch(pairs, 4, end, WIDTH);
    return length > 0 ? length / WIDTH : MAX_PAIRS_PER_READ;
  }

  long low() {
    return pairs[at];
  }

  long high() {
    return pairs[at + 1];
  }

  /** The current satellite's tree link, at its own end. */
  long link() {
    return pairs[at + 2];
  }

  long anchorLow() {
    return pairs[at + 3];
  }

  long anchorHigh() {
    return pairs[at + 4];
  }

  void advance() {
    at += WIDTH;
  }

  private void take(long low, long high, long link, long otherLow, long otherHigh) {
    if (low != rowLow || high != rowHigh || !hasRow) {
      hasRow = true;
      rowLow = low;
      rowHigh = high;
      if (!isAtAnchor(link)) {
        vertexLow = otherLow;
        vertexHigh = otherHigh;
        pairs[end] = low;
        pairs[end + 1] = high;
        pairs[end + 2] = link;
        pairs[end + 3] = otherLow;
        pairs[end + 4] = otherHigh;
        end += WIDTH;
        return;
      }
      vertexLow = low;
      vertexHigh = high;
    }
    edges.accept(vertexLow, vertexHigh, link, otherLow, otherHigh);
  }
}
