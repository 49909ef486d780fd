package io.ringstream.shard.scan;

import io.ringstream.model.Chunk;
import io.ringstream.shard.index.CandidatePositionSpans;
import io.ringstream.shard.index.NameHashSet;
import io.ringstream.shard.read.WatermarkLinkReader.Rows;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.SegmentInfo;
import io.ringstream.shard.store.StoredChunk;
import java.util.BitSet;
import java.util.List;

/** Goes through a span of links in order, skipping the chunks that the index rules out. */
final class LinkScan {
  private static final int STEP_LINKS = 8192;

  /** What one call to the index or the store counts as, in links, however little it yields. */
  private static final int CALL_LINKS = 1024;

  private static final int MIN_READS_AHEAD = 4;
  private static final int MAX_READS_AHEAD = 64;

  private final ScopedLinkSource source;
  private final CandidatePositionSpans candidates;
  private TimeFilter times = TimeFilter.ANY_TIME;
  private long end;
  private long position;
  private boolean hasSkippedMainFile;
  private long reads;
  private long readAheadTo;

  /** Takes links, a chunk at a time. */
  interface Visitor {
    int ALL_ROWS = -1;

    /** Returns {@link #ALL_ROWS} to go on, or else the first row that it has not taken. */
    int visit(Rows rows);
  }

  /** Takes one link, as seen from an end that is among some names. */
  interface EndVisitor {
    /**
     * Takes a row.
     *
     * @param name that end's number among the names
     * @param other the other end's number in the chunk's dictionary
     */
    void visit(int row, int name, int other);
  }

  /** Only chunks that may name a member of each of the {@code sets} are visited. */
  LinkScan(ScopedLinkSource source, long from, long end, List<NameHashSet> sets) {
    this.source = source;
    this.position = from;
    this.end = end;
    candidates =
        new CandidatePositionSpans(
            source.reader().index(),
            sets,
            run -> source.mayMatch(run.earliestMillis(), run.latestMillis()));
  }

  /** Visits each row from each of its ends that is in {@code names}; a self-link only once. */
  static void forEachEnd(Rows rows, NameHashSet names, EndVisitor visitor) {
    Chunk chunk = rows.chunk();
    int[] numbers = names.find(chunk.names());
    BitSet live = rows.rows();
    for (int row = live.nextSetBit(0); row >= 0; row = live.nextSetBit(row + 1)) {
      int src = chunk.src()[row];
      int dst = chunk.dst()[row];
      if (numbers[src] != NameHashSet.ABSENT) {
        visitor.visit(row, numbers[src], dst);
      }
      if (numbers[dst] != NameHashSet.ABSENT && dst != src) {
        visitor.visit(row, numbers[dst], src);
      }
    }
  }

  /** Goes on with another span, in any direction. What it has read of the index is kept. */
  void moveTo(PositionRange span, TimeFilter wanted) {
    position = span.from();
    end = span.to();
    times = wanted;
    readAheadTo = 0;
  }

  /** Returns the position before which the scan has visited or ruled out every link. */
  long position() {
    return position;
  }

  boolean isDone() {
    return position >= end;
  }

  /** It asks for no more than it has read so far, since many scans end with their first page. */
  private void readAhead() {
    if (++reads >= MIN_READS_AHEAD && position >= readAheadTo && !hasSkippedMainFile) {
      long[] starts =
          candidates.startsIn(
              new PositionRange(position, end), (int) Math.min(reads, MAX_READS_AHEAD));
      if (starts.length > 1) {
        readAheadTo = starts[source.reader().readAhead(starts) - 1] + 1;
      }
    }
  }

  private boolean wants(SegmentInfo mainFile) {
    boolean isWanted =
        times.mayWant(mainFile.earliestMillis(), mainFile.latestMillis())
            && source.mayMatch(mainFile.earliestMillis(), mainFile.latestMillis());
    hasSkippedMainFile |= !isWanted;
    return isWanted;
  }

  /** Continues the scan for a few chunks, or until the visitor leaves a row unprocessed. */
  void step(Visitor visitor) {
    int tried = 0;
    for (int work = 0; work < STEP_LINKS && !isDone(); work += CALL_LINKS) {
      PositionRange next = candidates.next(position);
      position = Math.min(end, next.from());
      var span = new PositionRange(position, Math.min(end, next.to()));
      if (span.length() == 0) {
        continue;
      }
      readAhead();
      hasSkippedMainFile = false;
      for (StoredChunk stored : source.reader().read(span, STEP_LINKS - work, this::wants)) {
        // The rest of the chunk is taken too, so that no later span unpacks it again.
        ScopedLinkSource.Slice slice =
            source.slice(stored, new PositionRange(position, end), times);
        Rows rows = slice.rows();
        // A slice of only the late links, or only the others, lacks some of the names.
        if (rows != null && !hasSkippedMainFile && rows.chunk().size() == stored.links()) {
          candidates.noteRead(stored.span(), rows.chunk().names());
        }
        int left = rows == null ? Visitor.ALL_ROWS : visitor.visit(rows);
        if (rows != null && left != Visitor.ALL_ROWS) {
          position = rows.positions()[left];
          return;
        }
        position = Math.min(end, slice.end());
        work += stored.links();
        tried += rows == null ? 0 : stored.links();
        if (position < stored.to() || tried >= source.linksPerTurn()) {
          return;
        }
      }
    }
  }
}
