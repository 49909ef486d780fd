package prototype;

import static prototype.SortedRun.RECORD_LONGS;
import static prototype.SortedRun.VALUE_LONGS;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;

/**
 * Design H's hints, which keep links within one group out of the ring. A hint is any label of the
 * same group. The feeder caches them by label. Where that cache misses, the feeder waits for the
 * ring's answer and sends it to the entity's home, which keeps it in its cache or writes it to
 * disk. The hint replaces the label in the record, which saves H the 16 bytes that a product would
 * need.
 */
final class Hints {
  private final Rpc rpc;
  private final RecordCache cache;
  private final boolean sendHome;

  /** By round, the records of the entities for whose labels the cache had no hint. */
  private final Map<Long, Longs> missed = new HashMap<>();

  Hints(Rpc rpc, Options options, TableService tables) {
    this.rpc = rpc;
    this.cache = new RecordCache(options.nodeBytes(options.setCacheShare()), false);
    this.sendHome = !options.text("hints").equals("feeder");
    boolean toDisk = options.text("hints").equals("disk");
    rpc.on(Rpc.Kind.HINTS, Executors.newSingleThreadExecutor(), this::learn);
    rpc.on(
        Rpc.Kind.SHORTCUTS,
        tables.thread,
        records -> {
          for (int at = 0; at < records.length; at += RECORD_LONGS) {
            if (toDisk) {
              tables.table.put(records, at);
            } else {
              tables.table.overrideCached(records, at);
            }
          }
          return Rpc.EMPTY;
        });
  }

  /** Replaces the label in each known entity's value by the best cached hint. */
  synchronized void apply(long round, Bundle bundle, long[] values) {
    var misses = new Longs();
    long[] hint = new long[VALUE_LONGS];
    for (int i = 0; i < bundle.labelCount(); i++) {
      int at = VALUE_LONGS * i;
      long stored = values[at + 1];
      while (values[at + 2] != 0 && cache.get(values[at], values[at + 1], hint, 0)) {
        System.arraycopy(hint, 0, values, at, 2);
      }
      if (sendHome && values[at + 2] != 0 && values[at + 1] == stored) {
        misses.add(bundle.labels(), 2 * i, 2).add(values, at, VALUE_LONGS);
      }
    }
    missed.put(round, misses);
  }

  /** The message is a round's number, and a record for each of its labels that is not a root. */
  private synchronized long[] learn(long[] message) {
    int count = message.length / RECORD_LONGS;
    Longs misses = missed.remove(message[0]);
    var index = new LabelIndex(count + misses.size / RECORD_LONGS);
    for (int at = 1; at < message.length; at += RECORD_LONGS) {
      index.add(message[at], message[at + 1]);
      cache.put(message[at], message[at + 1], message, at + 2);
    }
    Longs[] records = Longs.lists(rpc.nodes);
    for (int at = 0; at < misses.size; at += RECORD_LONGS) {
      int hint = index.add(misses.values[at + 2], misses.values[at + 3]);
      if (hint < count) {
        Longs record = records[rpc.owner(misses.values[at + 1])].add(misses.values, at, 2);
        record.add(message, 1 + RECORD_LONGS * hint + 2, 2).add(misses.values[at + 4]);
      }
    }
    for (int node = 0; node < rpc.nodes; node++) {
      if (records[node].size > 0) {
        rpc.tell(node, Rpc.Kind.SHORTCUTS, records[node].toArray());
      }
    }
    return Rpc.EMPTY;
  }
}
