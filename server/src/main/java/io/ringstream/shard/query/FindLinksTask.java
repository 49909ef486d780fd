package io.ringstream.shard.query;

import static io.ringstream.shard.index.NameTable.ABSENT;

import io.ringstream.api.Link;
import io.ringstream.link.Chunk;
import io.ringstream.shard.SnapshotReader.Rows;
import io.ringstream.shard.index.NameTable;
import io.ringstream.shard.query.ScanMessages.FindLinks;
import io.ringstream.shard.query.ScanMessages.FoundLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Serves {@link FindLinks}. */
final class FindLinksTask implements ScanTask<FoundLinks> {
  private final FindLinks request;
  private final NameTable names;
  private final NameTable others;
  private final LinkScan scan;
  private final List<Link> links = new ArrayList<>();
  private long bytes;

  FindLinksTask(LinkSource source, FindLinks request) {
    this.request = request;
    names = source.table(request.names());
    others = source.table(request.others());
    List<NameTable> sets = Stream.of(names, others).filter(set -> set.size() > 0).toList();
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
  private static IntPredicate membership(NameTable set, Chunk chunk) {
    if (set.size() == 0) {
      return _ -> true;
    }
    int[] numbers = set.find(chunk.names());
    return word -> numbers[word] != ABSENT;
  }
}
