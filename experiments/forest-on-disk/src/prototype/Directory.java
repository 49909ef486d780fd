package prototype;

import static prototype.SortedRun.VALUE_LONGS;

/**
 * Design R's records of retired stages: label to the set's label and {@link SetInfo}.
 *
 * <p>A lookup may see records of a stage later than the one it asks for. That is harmless: the
 * stage holds only links of earlier rounds, and the bundle will still pass through it.
 */
final class Directory {
  private final Rpc rpc;
  private final TableService tables;
  private final boolean shortcuts;

  /** Holds only the labels of sets. A pointer never expires, but a root must be checked again. */
  private final RecordCache sets;

  Directory(Rpc rpc, Options options, TableService tables) {
    this.rpc = rpc;
    this.tables = tables;
    this.shortcuts = options.flag("shortcuts");
    this.sets = new RecordCache(options.nodeBytes(options.setCacheShare()), false);
    rpc.on(
        Rpc.Kind.STORE,
        tables.thread,
        records -> {
          for (int at = 0; at < records.length; at += SortedRun.RECORD_LONGS) {
            tables.table.put(records, at);
          }
          return Rpc.EMPTY;
        });
    rpc.on(Rpc.Kind.STORED_RECORD, tables.thread, tables.table::getStored);
    rpc.on(
        Rpc.Kind.SHORTCUTS,
        tables.thread,
        records -> {
          for (int at = 0; at < records.length; at += SortedRun.RECORD_LONGS) {
            tables.table.overrideCached(records, at);
          }
          return Rpc.EMPTY;
        });
  }

  /** Replaces each label by that of its set, as of stage {@code retired} or later. */
  Bundle resolve(Bundle bundle, int retired) {
    if (retired == 0) {
      return bundle;
    }
    long[] labels = bundle.labels();
    long[] values = tables.lookUp(labels, bundle.labelCount()).values();
    // Triples of a label's number, a label on its chain, and where that label pointed.
    var visited = new Longs();
    int[] pending = new int[bundle.labelCount()];
    int count = 0;
    for (int label = 0; label < pending.length; label++) {
      int at = VALUE_LONGS * label;
      if (values[at + 2] != 0) {
        markIfRoot(labels[2 * label + 1], values, at, retired);
        visited.add(label).add(labels, 2 * label, 2).add(values[at + 1]);
        bundle.set(label, values[at], values[at + 1], values[at + 2]);
        pending[count++] = label;
      }
    }
    while ((count = followCache(bundle, pending, count, retired)) > 0) {
      var distinct = new LabelIndex(count);
      int[] asked = new int[count];
      for (int p = 0; p < count; p++) {
        asked[p] = distinct.add(labels[2 * pending[p]], labels[2 * pending[p] + 1]);
      }
      values = tables.lookUp(distinct.labels, distinct.count).values();
      remember(distinct, values, retired);
      for (int p = 0; p < count; p++) {
        int at = VALUE_LONGS * asked[p];
        visited.add(pending[p]).add(labels, 2 * pending[p], 2).add(values[at + 1]);
        bundle.set(pending[p], values[at], values[at + 1], values[at + 2]);
      }
    }
    if (shortcuts) {
      sendShortcuts(bundle, visited);
    }
    return bundle;
  }

  /**
   * Compresses paths in the owners' caches. The records on disk stay as they are, because paths
   * between entities need every step. A label that has once pointed elsewhere never gets a newer
   * record, so a shortcut cannot hide one.
   */
  private void sendShortcuts(Bundle resolved, Longs visited) {
    Longs[] records = Longs.lists(rpc.nodes);
    for (int at = 0; at < visited.size; at += 4) {
      int label = (int) visited.values[at];
      long low = visited.values[at + 2];
      long next = visited.values[at + 3];
      if (next != low && next != resolved.labels()[2 * label + 1]) {
        Longs record = records[rpc.owner(low)].add(visited.values, at + 1, 2);
        record.add(resolved.labels(), 2 * label, 2).add(resolved.infos()[label]);
      }
    }
    for (int node = 0; node < rpc.nodes; node++) {
      if (records[node].size > 0) {
        rpc.tell(node, Rpc.Kind.SHORTCUTS, records[node].toArray());
      }
    }
  }

  private synchronized void remember(LabelIndex asked, long[] values, int retired) {
    for (int i = 0; i < asked.count; i++) {
      markIfRoot(asked.labels[2 * i + 1], values, VALUE_LONGS * i, retired);
      sets.put(asked.labels[2 * i], asked.labels[2 * i + 1], values, VALUE_LONGS * i);
    }
  }

  /** Follows cached pointers, and returns how many labels still need the directory. */
  private synchronized int followCache(Bundle bundle, int[] pending, int count, int retired) {
    long[] labels = bundle.labels();
    long[] value = new long[VALUE_LONGS];
    int kept = 0;
    for (int p = 0; p < count; p++) {
      int label = pending[p];
      boolean moved = true;
      while (moved
          && SetInfo.checkedThrough(bundle.infos()[label]) < retired
          && sets.get(labels[2 * label], labels[2 * label + 1], value, 0)) {
        moved = value[1] != labels[2 * label + 1];
        bundle.set(label, value[0], value[1], value[2]);
      }
      if (SetInfo.checkedThrough(bundle.infos()[label]) < retired) {
        pending[kept++] = label;
      }
    }
    return kept;
  }

  /** A label whose newest record points to itself is a root in all that has been retired. */
  private static void markIfRoot(long low, long[] values, int at, int retired) {
    if (values[at + 1] == low) {
      values[at + 2] = SetInfo.checkedThrough(values[at + 2], retired);
    }
  }
}
