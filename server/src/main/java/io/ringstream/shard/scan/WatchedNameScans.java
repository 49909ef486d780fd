package io.ringstream.shard.scan;

import io.ringstream.shard.index.NameHashSet;
import io.ringstream.shard.read.WatermarkLinkReader.Rows;
import io.ringstream.shard.scan.ScanMessages.FindWatchedNames;
import io.ringstream.shard.scan.ScanMessages.FoundWatchedNames;
import io.ringstream.watch.IdentifiedNames;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link FindWatchedNames}. The same list is asked about several times a second, so the node
 * keeps the last one that it was sent. The limits on watches bound its size.
 */
final class WatchedNameScans {
  /** A run of the index yields nothing until all names are looked up, which must fit one step. */
  private static final int MAX_INDEXED_NAMES = 4_096;

  private @Nullable KeptList kept;

  private record KeptList(String id, NameHashSet table) {}

  ScanTask<FoundWatchedNames> task(ScopedLinkSource source, FindWatchedNames request) {
    IdentifiedNames sent = request.list();
    if (sent != null) {
      kept = new KeptList(request.listId(), source.table(sent.names()));
    }
    if (kept == null || !kept.id().equals(request.listId())) {
      return new RequestForList();
    }
    var afterJobs =
        new ScopedLinkSource(source.reader().after(request.jobsThrough()), source.scope(), null, 1);
    return new Task(afterJobs, request, kept.table());
  }

  private static final class RequestForList implements ScanTask<FoundWatchedNames> {
    @Override
    public boolean isDone() {
      return true;
    }

    @Override
    public void step() {}

    @Override
    public FoundWatchedNames result() {
      return new FoundWatchedNames(new long[0], 0, true);
    }
  }

  private static final class Task implements ScanTask<FoundWatchedNames> {
    private final NameHashSet table;
    private final BitSet unseen;
    private final BitSet found = new BitSet();
    private final LinkScan scan;

    Task(ScopedLinkSource source, FindWatchedNames request, NameHashSet table) {
      this.table = table;
      this.unseen = BitSet.valueOf(request.wanted());
      List<NameHashSet> indexed =
          unseen.cardinality() <= MAX_INDEXED_NAMES ? List.of(table.only(unseen)) : List.of();
      this.scan = new LinkScan(source, request.from(), request.scope().end(), indexed);
    }

    @Override
    public boolean isDone() {
      return scan.isDone() || unseen.isEmpty();
    }

    @Override
    public void step() {
      long from = scan.position();
      while (scan.position() == from) {
        scan.step(this::take);
      }
    }

    @Override
    public FoundWatchedNames result() {
      return new FoundWatchedNames(found.toLongArray(), scan.position(), false);
    }

    private int take(Rows rows) {
      LinkScan.forEachEnd(
          rows,
          table,
          (_, name, _) -> {
            if (unseen.get(name)) {
              unseen.clear(name);
              found.set(name);
            }
          });
      return LinkScan.Visitor.ALL_ROWS;
    }
  }
}
