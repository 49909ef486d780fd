package io.ringstream.shard.scan;

import io.ringstream.model.Chunk;
import io.ringstream.model.StringDictionary;
import io.ringstream.shard.index.NameHashSet;
import io.ringstream.shard.read.WatermarkLinkReader.Rows;
import io.ringstream.shard.scan.ScanMessages.Edge;
import io.ringstream.shard.scan.ScanMessages.Expand;
import io.ringstream.shard.scan.ScanMessages.Expanded;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Serves {@link Expand}: one shard's part of one level of a breadth-first search. */
final class ExpandFrontierTask implements ScanTask<Expanded> {
  private final Expand request;
  private final LinkEnds ends;
  private final NameHashSet neighbors;
  private final LinkScan scan;
  private final Map<Pair, Integer> edgeOfPair = new HashMap<>();
  private final List<Edge> edges = new ArrayList<>();
  private long bytes;
  private long lastPosition;
  private int firstRowLeft;

  private record Pair(int name, int neighbor) {}

  ExpandFrontierTask(ScopedLinkSource source, Expand request) {
    this.request = request;
    ends = new LinkEnds(source.table(request.names()), source.table(request.others()));
    neighbors = source.table(List.of());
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
  public Expanded result() {
    return new Expanded(edges, scan.position());
  }

  private int take(Rows rows) {
    Chunk chunk = rows.chunk();
    Traversal traversal = request.traversal();
    IntPredicate isWanted = LinkEnds.membership(ends.others(), chunk);
    firstRowLeft = LinkScan.Visitor.ALL_ROWS;
    LinkScan.forEachEnd(
        rows,
        ends.names(),
        (row, name, other) -> {
          // A row is taken from both its ends or from neither, or the scan might not advance.
          if (isFull() && lastPosition != rows.positions()[row]) {
            firstRowLeft = firstRowLeft == LinkScan.Visitor.ALL_ROWS ? row : firstRowLeft;
            return;
          }
          lastPosition = rows.positions()[row];
          long arrival = traversal.arrivalBy(chunk.timeMillis()[row]);
          if (isWanted.test(other)
              && traversal.leadsTo(other, chunk.src()[row], chunk.dst()[row])
              && (request.arrivals().isEmpty() || arrival >= request.arrivals().get(name))) {
            offer(name, chunk.names(), other, arrival);
          }
        });
    return firstRowLeft;
  }

  private void offer(int name, StringDictionary words, int other, long arrival) {
    int neighbor = neighbors.add(words.bytes(), words.start(other), words.end(other));
    int slot =
        request.everyPair()
            ? edgeOfPair.computeIfAbsent(new Pair(name, neighbor), _ -> edges.size())
            : neighbor;
    if (slot == edges.size()) {
      edges.add(new Edge(name, words.text(other), lastPosition, arrival));
      bytes += ScanMessages.bytesOf(edges.getLast().neighbor());
    } else if (arrival < edges.get(slot).arrival()) {
      edges.set(slot, new Edge(name, edges.get(slot).neighbor(), lastPosition, arrival));
    }
  }

  private boolean isFull() {
    return bytes >= request.budget().replyBytes();
  }
}
