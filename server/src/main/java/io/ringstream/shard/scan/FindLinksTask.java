package io.ringstream.shard.scan;

import io.ringstream.api.Link;
import io.ringstream.model.Chunk;
import io.ringstream.shard.read.WatermarkLinkReader.Rows;
import io.ringstream.shard.scan.ScanMessages.FindLinks;
import io.ringstream.shard.scan.ScanMessages.FoundLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Serves {@link FindLinks}. */
final class FindLinksTask implements ScanTask<FoundLinks> {
  private final FindLinks request;
  private final LinkEnds ends;
  private final LinkScan scan;
  private final List<Link> links = new ArrayList<>();
  private long bytes;

  FindLinksTask(ScopedLinkSource source, FindLinks request) {
    this.request = request;
    ends = new LinkEnds(source.table(request.names()), source.table(request.others()));
    scan = new LinkScan(source, request.from(), request.scope().end(), ends.sets());
  }

  @Override
  public boolean isDone() {
    return scan.isDone() || isFull();
  }

  @Override
  public void step() {
    scan.step(this::take);
  }

  @Override
  public FoundLinks result() {
    return new FoundLinks(links, scan.position());
  }

  private int take(Rows rows) {
    Chunk chunk = rows.chunk();
    IntPredicate hasEnds = ends.rowsOf(chunk);
    for (int row = rows.rows().nextSetBit(0); row >= 0; row = rows.rows().nextSetBit(row + 1)) {
      if (hasEnds.test(row)) {
        if (isFull()) {
          return row;
        }
        links.add(chunk.link(row));
        bytes += ScanMessages.bytesOf(links.getLast());
      }
    }
    return LinkScan.Visitor.ALL_ROWS;
  }

  private boolean isFull() {
    return links.size() >= request.limit() || bytes >= request.budget().replyBytes();
  }
}
