package io.ringstream.shard.index;

import io.ringstream.model.search.SearchKeys;
import io.ringstream.shard.index.IndexFileMerger.Role;
import java.io.IOException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes one file of a run again, without what only dropped links put there. The buckets that lost
 * a link are left out of the old file, and their surviving links are indexed again and merged in.
 *
 * <p>A second key has no buckets, and sorts before its name. So a first pass lists the second keys
 * of the names that lose all their buckets, and the merge deletes those.
 */
final class IndexFileFilter implements IndexFileRewrite {
  private static final int STEP_ENTRIES = 32_768;

  /** Indexing a link costs about as much as filtering this many. See journal/index-purge.md. */
  private static final int FILTERED_PER_INDEXED = 4;

  private final LinkIndex index;
  private final RunDraft draft;
  private final IndexRun run;
  private final IndexLayer layer;
  private final LinkCounts survivors;
  private final BitSet changed = new BitSet();
  private final BitSet toIndex = new BitSet();
  private final boolean keepsOldFile;
  private final StretchScan scan;
  private final SpilledKeys added;
  private final SpilledKeys deleted;
  private @Nullable IndexRunFile oldFile;
  private @Nullable IndexFileCursor names;
  private @Nullable IndexFileMerger merger;

  IndexFileFilter(
      IndexPurge.Context context,
      RunDraft draft,
      IndexLayer layer,
      LinkCounts before,
      LinkCounts survivors) {
    this.index = context.index();
    this.draft = draft;
    this.run = draft.run();
    this.layer = layer;
    this.survivors = survivors;
    keepsOldFile = isWorthKeeping(before, survivors);
    for (int bucket = 0; bucket < run.buckets(); bucket++) {
      changed.set(bucket, before.perBucket()[bucket] != survivors.perBucket()[bucket]);
      toIndex.set(
          bucket, survivors.perBucket()[bucket] > 0 && (changed.get(bucket) || !keepsOldFile));
    }
    scan = new StretchScan(context.store(), survivors.stretches(), layer == IndexLayer.LATE);
    added = new SpilledKeys(index, draft, context.seed(), context.heapBytes());
    deleted = new SpilledKeys(index, draft, context.seed(), context.heapBytes());
  }

  /** False if so few of a file's buckets are unchanged that all its links are indexed again. */
  static boolean isWorthKeeping(LinkCounts before, LinkCounts survivors) {
    long linksBefore = 0;
    long untouchedLinks = 0;
    for (int bucket = 0; bucket < before.perBucket().length; bucket++) {
      int links = before.perBucket()[bucket];
      linksBefore += links;
      untouchedLinks += links == survivors.perBucket()[bucket] ? links : 0;
    }
    return FILTERED_PER_INDEXED * untouchedLinks > linksBefore;
  }

  @Override
  public boolean step() throws IOException {
    if (added.mergeSome() || deleted.mergeSome()) {
      return false;
    }
    if (!scan.isDone()) {
      indexSome();
    } else if (keepsOldFile && (names == null || !names.hasEnded())) {
      listSomeDeletedKeys();
    } else {
      return (merger == null ? startMerge() : merger).step();
    }
    return false;
  }

  @Override
  public long writtenBytes() {
    return merger == null ? 0 : merger.writtenBytes();
  }

  @Override
  public void close() throws IOException {
    added.close();
    deleted.close();
    if (oldFile != null) {
      oldFile.close();
    }
    if (merger != null) {
      merger.close();
    }
  }

  private void indexSome() throws IOException {
    scan.readPageIn(run, toIndex, this::indexRows);
    added.spill(scan.isDone());
  }

  private void indexRows(LayerRows rows) {
    BitSet own = rows.of(layer);
    for (int row = own.nextSetBit(0); row >= 0; row = own.nextSetBit(row + 1)) {
      own.set(row, toIndex.get(run.bucketOf(rows.positions()[row])));
    }
    if (!own.isEmpty()) {
      added.inMemory().add(rows.chunk(), rows.positions(), own, run);
    }
  }

  private void listSomeDeletedKeys() throws IOException {
    if (names == null) {
      oldFile = index.open(run, layer);
      names = new IndexFileCursor(oldFile);
      names.seek(new byte[] {SearchKeys.AFTER_SECOND_KEYS}, 0, 1);
    }
    byte[] name = new byte[IndexRunFile.MAX_KEY_BYTES];
    for (int entries = 0; entries < STEP_ENTRIES && !names.hasEnded() && !deleted.isFull(); ) {
      int length = names.keyLength();
      System.arraycopy(names.keyBytes(), 0, name, 0, length);
      boolean stays = false;
      do {
        for (int bucket; !stays && (bucket = names.nextBucket()) != IndexRunCursor.NO_BUCKET; ) {
          stays = !changed.get(bucket);
        }
        entries++;
      } while (names.next() && names.compareKeyTo(name, 0, length) == 0);
      if (!stays) {
        deleted.inMemory().addSecondKeys(name, 0, length);
      }
    }
    deleted.spill(names.hasEnded());
  }

  private IndexFileMerger startMerge() throws IOException {
    merger = new IndexFileMerger(draft.startFile(layer, survivors));
    if (keepsOldFile) {
      merger.add(index.open(run, layer), Role.OLD, 0, changed);
    }
    added.addTo(merger, Role.ADDS);
    deleted.addTo(merger, Role.DELETES);
    return merger;
  }
}
