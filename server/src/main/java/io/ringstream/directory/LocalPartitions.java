package io.ringstream.directory;

import static java.util.Objects.requireNonNull;

import io.ringstream.forest.BloomFilterCache;
import io.ringstream.forest.DirectoryPartitioner;
import io.ringstream.forest.LabelLookupResults;
import io.ringstream.forest.NameLookupResults;
import io.ringstream.forest.NameRecordCache;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.forest.file.CorruptPageException;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.ForestLayout;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.disk.SyncGuard;
import io.ringstream.platform.rpc.RpcException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * This node's partitions of one generation. They share their caches, so one lock guards them all.
 * Each generation has a lock of its own, so a rebuild's lookups never hold up those of the serving
 * ring. Claims need that lock, so no sync and no deleting of merged runs happens under it.
 */
final class LocalPartitions {
  /** A merge of this many stages needs too much of the disk to run in every partition at once. */
  static final int WIDE_MERGE_STAGES = 64;

  /** The records of names get this part of the caches' memory, and the filters the rest. */
  private static final int PARTS_PER_RECORD_CACHE = 12;

  private final long generation;
  private final ForestLayout layout;
  private final DirectoryPartitioner partitioning;
  private final Path folder;
  private final BloomFilterCache filters;
  private final Map<Integer, PartitionStore> partitions = new TreeMap<>();
  private NameRecordCache records;
  private long cacheBytes;
  private @Nullable ForestFileId wideMerge;

  LocalPartitions(long generation, ForestLayout layout, Path folder, long cacheBytes) {
    this.generation = generation;
    this.layout = layout;
    this.partitioning = new DirectoryPartitioner(layout.partitions());
    this.folder = folder;
    this.cacheBytes = cacheBytes;
    this.filters = new BloomFilterCache(cacheBytes - cacheBytes / PARTS_PER_RECORD_CACHE);
    this.records = new NameRecordCache(cacheBytes / PARTS_PER_RECORD_CACHE);
  }

  DirectoryPartitioner partitioning() {
    return partitioning;
  }

  /** Opening loads no filter, so it needs no lock. */
  void open(int partition) {
    var store = new PartitionStore(generation, partition, layout, folderOf(partition), filters);
    synchronized (this) {
      partitions.put(partition, store);
    }
  }

  synchronized void resizeCaches(long bytes) {
    if (bytes != cacheBytes) {
      cacheBytes = bytes;
      filters.resize(bytes - bytes / PARTS_PER_RECORD_CACHE);
      records.close();
      records = new NameRecordCache(bytes / PARTS_PER_RECORD_CACHE);
    }
  }

  /** Leaves the files on disk. */
  synchronized void close(int partition) {

    requireNonNull(partitions.remove(partition)).close();
  }

  /** Every partition must have been closed. */
  synchronized void close() {
    filters.close();
    records.close();
  }

  /** Runs {@code action} under the lock. It declines if the partition is not here. */
  synchronized <T> T get(int partition, Function<PartitionStore, T> action) {
    PartitionStore store = partitions.get(partition);
    if (store == null) {
      throw RpcException.declined("this node has no replica of partition " + partition);
    }
    try {
      return SyncGuard.getWithoutSyncs("under the directory's lock", () -> action.apply(store));
    } catch (CorruptPageException damage) {
      throw discard(damage);
    }
  }

  /** Like {@link #get}, for an action without a result. */
  void change(int partition, Consumer<PartitionStore> action) {
    get(
        partition,
        store -> {
          action.accept(store);
          return store;
        });
  }

  /** A lookup may know of a retired stage before this node's replicas do. */
  synchronized LocalPartitions knowing(DirectoryAssignment.Retired retired) {
    partitions.values().forEach(store -> store.accept(retired));
    return this;
  }

  /**
   * The partition's next merge, unless it must wait. All partitions become ready for a wide merge
   * at the same stage, and each needs its size again until it ends, so they take turns.
   */
  synchronized Optional<PartitionStore.Merge> beginMerge(int partition) {
    Optional<PartitionStore.Merge> next =
        get(partition, store -> store.nextMerge(run -> !isInWideMerge(run)));
    if (next.isEmpty() || !isWide(next.get().output())) {
      return next;
    }
    if (wideMerge != null) {
      return Optional.empty();
    }
    wideMerge = next.get().output();
    return next;
  }

  synchronized void endMerge(ForestFileId output) {
    if (output.equals(wideMerge)) {
      wideMerge = null;
    }
  }

  static boolean isWide(ForestFileId run) {
    return run.stages() >= WIDE_MERGE_STAGES;
  }

  Path path(ForestFileId file) {
    return get(file.partition(), store -> store.path(file));
  }

  /**
   * Adds a file that has its name. Only the directory's loop may call.
   *
   * @param deleter gets the runs that it replaces
   */
  void add(ForestFileId file, Consumer<Path> deleter) {
    var replaced = new ArrayList<Path>();
    change(file.partition(), store -> store.add(file, replaced::add));
    replaced.forEach(deleter);
  }

  /**
   * Gives a committed file a name that outlasts a power cut. Only the directory's loop may call.
   */
  void name(ForestFileId file, PagedFileWriter committed) {
    committed.rename();
    DurableFiles.syncDirectory(folderOf(file.partition()));
  }

  /** Deletes a file that was to be added, unless a copy has taken its place meanwhile. */
  void dropUnlisted(ForestFileId file) {
    if (!get(file.partition(), store -> store.files().contains(file))) {
      ForestFolders.delete(path(file));
    }
  }

  /**
   * Takes a synced file from elsewhere on this disk. It never replaces one, which another replica
   * may be copying. Only the directory's loop may call.
   */
  void take(ProvisionalFiles.Key key, Path finished) {
    int partition = key.file().partition();
    if (get(partition, store -> store.provisional().has(key))) {
      ForestFolders.delete(finished);
      return;
    }
    ForestFolders.move(finished, get(partition, store -> store.provisional().path(key)));
    add(key);
  }

  /**
   * Adds a provisional file whose bytes are synced. The controller hears only of whole stages, so
   * the names are synced once for each. Only the directory's loop may call, which also makes the
   * reports.
   */
  void add(ProvisionalFiles.Key key) {
    int partition = key.file().partition();
    int stagesBefore = get(partition, PartitionStore::firstMissing).from();
    change(partition, store -> store.add(key));
    if (get(partition, PartitionStore::firstMissing).from() != stagesBefore) {
      DurableFiles.syncDirectory(folderOf(partition));
    }
  }

  private Path folderOf(int partition) {
    return folder.resolve(Integer.toString(partition));
  }

  /** Deletes the damaged file, and returns the failure for the request that found it. */
  synchronized RpcException discard(CorruptPageException damage) {
    PartitionStore store = partitions.get(damage.file().partition());
    if (store != null) {
      store.discard(damage);
    }
    return RpcException.declined(String.valueOf(damage.getMessage()));
  }

  /** Deletes a damaged provisional file, if its partition is still here. */
  synchronized void discard(ProvisionalFiles.Key key) {
    PartitionStore store = partitions.get(key.file().partition());
    if (store != null) {
      store.discard(key);
    }
  }

  LabelLookupResults lookUp(long[] labels, StageLookupRange range) {
    var found = new LabelLookupResults(labels.length / 2);
    inEachPartition(
        partitioning.sortedPlaces(labels),
        (store, places) -> store.lookUp(labels, places, range, found));
    return found;
  }

  NameLookupResults lookUpNames(long[] fingerprints, int endEra) {
    var found = new NameLookupResults(fingerprints.length / 2);
    inEachPartition(
        partitioning.places(fingerprints),
        (store, places) -> {
          int[] uncached = records.lookUp(fingerprints, places, endEra, found);
          store.lookUpNames(fingerprints, uncached, endEra, found);
          records.remember(fingerprints, uncached, found);
        });
    return found;
  }

  private boolean isInWideMerge(ForestFileId run) {
    return wideMerge != null && wideMerge.partition() == run.partition() && wideMerge.contains(run);
  }

  private void inEachPartition(int[][] byPartition, BiConsumer<PartitionStore, int[]> search) {

    for (int partition = 0; partition < byPartition.length; partition++) {
      int[] places = byPartition[partition];
      if (places.length > 0) {
        change(partition, store -> search.accept(store, places));
      }
    }
  }
}
