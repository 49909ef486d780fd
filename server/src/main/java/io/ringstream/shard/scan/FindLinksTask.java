package io.ringstream.shard.scan;

import static io.ringstream.shard.index.NameHashSet.ABSENT;

import io.ringstream.api.Link;
import io.ringstream.model.Chunk;
import io.ringstream.shard.index.NameHashSet;
import io.ringstream.shard.read.WatermarkLinkReader.Rows;
import io.ringstream.shard.scan.ScanMessages.FindLinks;
import io.ringstream.shard.scan.ScanMessages.FoundLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Serves {@link FindLinks}. */
final class FindLinksTask implements ScanTask<FoundLinks> {
  private final FindLinks request;
  private final NameHashSet names;
  private final NameHashSet others;
  private final LinkScan scan;
  private final List<Link> links = new ArrayList<>();
  private long bytes;

  FindLinksTask(ScopedLinkSource source, FindLinks request) {
    this.request = request;
    names = source.table(request.names());
    others = source.table(request.others());
    List<NameHashSet> sets = Stream.of(names, others).filter(set -> set.size() > 0).toList();
    scan = new LinkScan(source, request.from(), request.scope().end(), sets);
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
    IntPredicate isName = membership(names, chunk);
    IntPredicate isOther = membership(others, chunk);
    for (int row = rows.rows().nextSetBit(0); row >= 0; row = rows.rows().nextSetBit(row + 1)) {
      int src = chunk.src()[row];
      int dst = chunk.dst()[row];
      if ((isName.test(src) && isOther.test(dst)) || (isName.test(dst) && isOther.test(src))) {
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

  /** An empty set stands for all names. */
  private static IntPredicate membership(NameHashSet set, Chunk chunk) {
    if (set.size() == 0) {
      return _ -> true;
    }
    int[] numbers = set.find(chunk.names());
    return word -> numbers[word] != ABSENT;
  }
}
