package prototype;

import static prototype.SortedRun.VALUE_LONGS;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Serves this node's slice of the partitioned table, and looks labels up in all slices. */
final class TableService {
  /** The ring's share of the memory budget. The record cache gets what everything else leaves. */
  static final double RING_SHARE = 0.25;

  private static final double MEMTABLE_SHARE = 0.10;
  private static final int MAX_LABELS_AT_ONCE = 1 << 22;

  /** Three longs for each label, and how many flushes each node had made when it answered. */
  record Result(long[] values, long[] flushes) {}

  final DiskTable table;
  final Executor thread = Executors.newSingleThreadExecutor();
  private final Rpc rpc;
  private final Queue<Rpc.Request> waiting = new ConcurrentLinkedQueue<>();

  TableService(Rpc rpc, Options options, Path folder) {
    double indexBytesPerEntity = options.number("filter-bits") / 8.0 + 0.08;
    double indexShare = indexBytesPerEntity / options.number("bytes-per-entity");
    double cacheShare = 1 - RING_SHARE - options.setCacheShare() - MEMTABLE_SHARE - indexShare;
    this.rpc = rpc;
    this.table =
        new DiskTable(
            folder, options, options.nodeBytes(MEMTABLE_SHARE), options.nodeBytes(cacheShare));
    rpc.on(
        Rpc.Kind.SHARE_READS,
        thread,
        body -> {
          table.shareReads(body[0] == 1);
          return Rpc.EMPTY;
        });
    rpc.on(
        Rpc.Kind.LOOKUP,
        request -> {
          waiting.add(request);
          thread.execute(this::serveWaiting);
        });
  }

  /** Makes one exchange with the owners of the labels. */
  Result lookUp(long[] labels, int count) {
    Counter.EXCHANGES.add(1);
    Longs[] requests = Longs.lists(rpc.nodes);
    for (int i = 0; i < count; i++) {
      requests[rpc.owner(labels[2 * i + 1])].add(labels[2 * i], labels[2 * i + 1]);
    }
    long[][] replies =
        rpc.exchange(
            Rpc.Kind.LOOKUP, node -> requests[node].size == 0 ? null : requests[node].toArray());
    long[] values = new long[VALUE_LONGS * count];
    int[] taken = new int[rpc.nodes];
    for (int i = 0; i < count; i++) {
      int owner = rpc.owner(labels[2 * i + 1]);
      System.arraycopy(
          replies[owner], VALUE_LONGS * taken[owner]++, values, VALUE_LONGS * i, VALUE_LONGS);
    }
    return new Result(
        values,
        Arrays.stream(replies).mapToLong(r -> r.length == 0 ? 0 : r[r.length - 1]).toArray());
  }

  /** Serves all waiting requests as one batch, which keeps the disk's queue deep. */
  private void serveWaiting() {
    List<Rpc.Request> requests = new ArrayList<>();
    var labels = new Longs();
    while (!waiting.isEmpty() && labels.size < 2 * MAX_LABELS_AT_ONCE) {
      requests.add(waiting.remove());
      labels.add(requests.getLast().body());
    }
    if (requests.isEmpty()) {
      return;
    }
    long[] values = table.getAll(labels.toArray());
    int from = 0;
    for (Rpc.Request request : requests) {
      int length = request.body().length / 2 * VALUE_LONGS;
      long[] reply = Arrays.copyOfRange(values, from, from + length + 1);
      reply[length] = table.flushes();
      request.reply().accept(reply);
      from += length;
    }
  }
}
