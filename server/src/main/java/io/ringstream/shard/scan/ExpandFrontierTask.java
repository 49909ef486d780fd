package io.ringstream.shard.scan;

import io.ringstream.model.StringDictionary;
import io.ringstream.shard.index.NameHashSet;
import io.ringstream.shard.read.WatermarkLinkReader.Rows;
import io.ringstream.shard.scan.ScanMessages.Edge;
import io.ringstream.shard.scan.ScanMessages.Expand;
import io.ringstream.shard.scan.ScanMessages.Expanded;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Serves {@link Expand}: one shard's part of one level of a breadth-first search. */
final class ExpandFrontierTask implements ScanTask<Expanded> {
  private final Expand request;
  private final NameHashSet names;
  private final NameHashSet neighbors;
  private final LinkScan scan;
  private final Set<Pair> pairs = new HashSet<>();
  private final List<Edge> edges = new ArrayList<>();
  private long bytes;
  private int firstRowLeft;

  private record Pair(int name, int neighbor) {}

  ExpandFrontierTask(ScopedLinkSource source, Expand request) {
    this.request = request;
    names = source.table(request.names());
    neighbors = source.table(List.of());
    scan = new LinkScan(source, request.from(), request.scope().end(), List.of(names));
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
  public Expanded result() {
    return new Expanded(edges, scan.position());
  }

  private int take(Rows rows) {
    StringDictionary words = rows.chunk().names();
    firstRowLeft = LinkScan.Visitor.ALL_ROWS;
    LinkScan.forEachEnd(
        rows,
        names,
        (row, name, other) -> {
          // A row is taken from both its ends or from neither, or the scan might not advance.
          if (isFull() && edges.getLast().position() != rows.positions()[row]) {
            firstRowLeft = firstRowLeft == LinkScan.Visitor.ALL_ROWS ? row : firstRowLeft;
            return;
          }
          int known = neighbors.size();
          int neighbor = neighbors.add(words.bytes(), words.start(other), words.end(other));
          if (request.everyPair() ? pairs.add(new Pair(name, neighbor)) : neighbor == known) {
            edges.add(new Edge(name, words.text(other), rows.positions()[row]));
            bytes += ScanMessages.bytesOf(edges.getLast().neighbor());
          }
        });
    return firstRowLeft;
  }

  private boolean isFull() {
    return bytes >= request.budget().replyBytes();
  }
}
