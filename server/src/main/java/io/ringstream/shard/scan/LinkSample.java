package io.ringstream.shard.scan;

import io.ringstream.shard.read.ScatteredOrder;
import io.ringstream.shard.read.WatermarkLinkReader.Rows;
import java.util.List;
import java.util.function.Consumer;

/**
 * Samples the links of a scope in slices, in a scattered order, so that any prefix is a fair
 * sample.
 */
final class LinkSample {
  private static final long SLICE_POSITIONS = 8192;

  private final ScopedLinkSource source;
  private final long end;
  private final long slices;
  private final ScatteredOrder order;
  private long slicesDone;
  private long positionsDone;

  LinkSample(ScopedLinkSource source) {
    this.source = source;
    end = source.scope().end();
    slices = Math.ceilDiv(end, SLICE_POSITIONS);
    order = new ScatteredOrder(slices);
  }

  boolean isDone() {
    return slicesDone == slices;
  }

  void step(Consumer<Rows> visitor) {
    slicesDone++;
    long from = order.next() * SLICE_POSITIONS;
    long to = Math.min(end, from + SLICE_POSITIONS);
    for (var scan = new LinkScan(source, from, to, List.of()); !scan.isDone(); ) {
      scan.step(
          rows -> {
            visitor.accept(rows);
            return LinkScan.Visitor.ALL_ROWS;
          });
    }
    positionsDone += to - from;
  }

  /** Scales a count of links in the sample up to an estimate for the whole scope. */
  long scaleUp(long count) {
    return isDone() ? count : Math.round(count * ((double) end / positionsDone));
  }
}
