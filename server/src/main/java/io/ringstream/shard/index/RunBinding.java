package io.ringstream.shard.index;

import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.MissingLinksException;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.SegmentInfo;
import io.ringstream.shard.store.StoredChunk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Compares runs with the links that they claim to cover. Links are only ever dropped, so a run that
 * counted as many as the store has now was built from the same links. No record of purges enters
 * into this, so it also finds a run of another moment that such a record has listed on trust.
 */
public final class RunBinding {
  private static final int READ_LINKS = 65_536;

  private final LinkIndex index;
  private final LinkStore store;

  public RunBinding(LinkIndex index, LinkStore store) {
    this.index = index;
    this.store = store;
  }

  /**
   * Marks the runs that may be of other links as doubtful. During a purge that is no fault, so
   * nothing is deleted. Adjacent runs are judged together, which reads few links or none.
   */
  public void markDoubtful() {
    var adjacent = new ArrayList<IndexRun>();
    for (IndexRun run : index.runs()) {
      if (!adjacent.isEmpty()
          && (adjacent.getLast().span().to() != run.span().from()
              || adjacent.getLast().isOutdated() != run.isOutdated())) {
        judge(adjacent);
        adjacent.clear();
      }
      adjacent.add(run);
    }
    if (!adjacent.isEmpty()) {
      judge(adjacent);
    }
  }

  /**
   * Clears one doubtful run or deletes it. Call it only while no purge is due. An outdated run may
   * have no counts, and stays doubtful until it is replaced.
   */
  public void settleOne() {
    for (IndexRun run : index.runs()) {
      if (index.isDoubtful(run)
          && !run.isOutdated()
          && store.gaps().stream().noneMatch(run.span()::overlaps)) {
        if (!judge(List.of(run))) {
          index.discard(run, new IOException("it was built from other links than are stored"));
        }
        return;
      }
    }
  }

  private boolean judge(List<IndexRun> adjacent) {
    boolean fits;
    try {
      var span =
          new PositionRange(adjacent.getFirst().span().from(), adjacent.getLast().span().to());
      fits = indexedLinks(adjacent) == storedLinks(span);
    } catch (IOException | MissingLinksException _) {
      fits = false;
    }
    index.setDoubtful(adjacent, !fits);
    return fits;
  }

  private long indexedLinks(List<IndexRun> runs) throws IOException {
    long links = 0;
    for (IndexRun run : runs) {
      for (IndexLayer layer : run.layers()) {
        links += index.counts(run, layer).total();
      }
    }
    return links;
  }

  private long storedLinks(PositionRange span) {
    long links = 0;
    long at = span.from();
    for (SegmentInfo segment : store.segments()) {
      PositionRange own = segment.span();
      boolean isDense = segment.links() == own.length();
      if (span.covers(own) || (isDense && span.overlaps(own))) {
        var part = new PositionRange(Math.max(at, own.from()), Math.min(span.to(), own.to()));
        links += readAndCount(new PositionRange(at, part.from()));
        links += isDense ? part.length() : segment.links();
        at = part.to();
      }
    }
    return links + readAndCount(new PositionRange(at, span.to()));
  }

  private long readAndCount(PositionRange span) {
    long links = 0;
    for (long at = span.from(); at < span.to(); ) {
      for (StoredChunk chunk : store.read(new PositionRange(at, span.to()), READ_LINKS)) {
        var own = new PositionRange(at, Math.min(span.to(), chunk.to()));
        links +=
            own.equals(chunk.span())
                ? chunk.links()
                : Arrays.stream(chunk.positions()).filter(own::contains).count();
        at = own.to();
      }
    }
    return links;
  }
}
