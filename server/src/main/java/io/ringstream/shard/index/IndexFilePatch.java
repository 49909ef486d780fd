package io.ringstream.shard.index;

import static java.util.Objects.requireNonNull;

import io.ringstream.model.search.SearchKeys;
import io.ringstream.shard.store.LinkStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Takes a few known links out of one file of a run. It decodes only the leaves with their names,
 * and copies the others. It first finds the buckets that each name has left, and then the names
 * that have left all, whose second keys go too.
 */
final class IndexFilePatch implements IndexFileRewrite {
  private static final int NAMES_PER_STEP = 128;
  private static final int LEAVES_PER_STEP = 64;

  private final IndexRunFile oldFile;
  private final RunDraft draft;
  private final IndexRun run;
  private final IndexLayer layer;
  private final LinkCounts survivors;
  private final StretchScan scan;
  private final BitSet changed = new BitSet();

  /** The buckets that each key loses. A second key has none, and goes if it is listed. */
  private final NavigableMap<byte[], Set<Integer>> losses = new TreeMap<>(Arrays::compareUnsigned);

  private final IndexFileCursor names;
  private final IndexFileCursor leaves;
  private final int[] buckets = new int[IndexRunFile.MAX_VALUE_BYTES];
  private byte @Nullable [] nextName = {SearchKeys.AFTER_SECOND_KEYS};
  private byte[] lastKey = {};
  private @Nullable IndexRunWriter writer;

  /** Takes over the old file, which must have more than one leaf. */
  IndexFilePatch(
      LinkStore store,
      IndexRunFile oldFile,
      RunDraft draft,
      IndexLayer layer,
      LinkCounts survivors,
      DroppedLinks dropped) {
    this.oldFile = oldFile;
    this.draft = draft;
    this.run = draft.run();
    this.layer = layer;
    this.survivors = survivors;
    scan = new StretchScan(store, survivors.stretches(), layer == IndexLayer.LATE);
    names = new IndexFileCursor(oldFile);
    leaves = IndexFileCursor.aboveLeaves(oldFile);
    dropped
        .in(run.span())
        .forEach(
            (position, ends) -> {
              changed.set(run.bucketOf(position));
              ends.forEach(
                  name ->
                      losses
                          .computeIfAbsent(name, _ -> new HashSet<>())
                          .add(run.bucketOf(position)));
            });
  }

  @Override
  public boolean step() throws IOException {
    if (!scan.isDone()) {
      scan.readPageIn(run, changed, this::keepNamesOf);
    } else if (nextName != null) {
      listSomeSecondKeys(nextName);
    } else if (writer == null) {
      writer = draft.startFile(layer, survivors);
      leaves.seek(lastKey, 0, 0);
    } else {
      return writeSomeLeaves(writer);
    }
    return false;
  }

  @Override
  public long writtenBytes() {
    return writer == null ? 0 : writer.writtenBytes();
  }

  @Override
  public void close() throws IOException {
    oldFile.close();
    if (writer != null) {
      writer.close();
    }
  }

  private void keepNamesOf(LayerRows rows) {
    BitSet own = rows.of(layer);
    for (int row = own.nextSetBit(0); row >= 0; row = own.nextSetBit(row + 1)) {
      int bucket = run.bucketOf(rows.positions()[row]);
      if (changed.get(bucket)) {
        for (byte[] name : DroppedLinks.namesOf(rows.chunk(), row)) {
          losses.computeIfPresent(
              name, (_, lost) -> lost.remove(bucket) && lost.isEmpty() ? null : lost);
        }
      }
    }
  }

  private void listSomeSecondKeys(byte[] from) throws IOException {
    byte[] name = losses.ceilingKey(from);
    for (int done = 0; name != null && done < NAMES_PER_STEP; done++) {
      if (!keepsABucket(name, requireNonNull(losses.get(name)))) {
        SearchKeys.secondKeys(name, 0, name.length).forEach(key -> losses.put(key, Set.of()));
      }
      name = losses.higherKey(name);
    }
    nextName = name;
  }

  private boolean keepsABucket(byte[] name, Set<Integer> lost) throws IOException {
    boolean more = names.seek(name, 0, name.length);
    for (; more && names.compareKeyTo(name, 0, name.length) == 0; more = names.next()) {
      if (takeBuckets(names, lost) > 0) {
        return true;
      }
    }
    return false;
  }

  private boolean writeSomeLeaves(IndexRunWriter out) throws IOException {
    for (int done = 0; done < LEAVES_PER_STEP && !leaves.hasEnded(); done++) {
      // The last key of the leaf before may go on in this one.
      byte[] touched = losses.ceilingKey(lastKey);
      if (touched == null || leaves.compareKeyTo(touched, 0, touched.length) < 0) {
        out.copyLeaf(leaves);
      } else {
        rewrite(leaves.child(), out);
      }
      lastKey = leaves.key();
      leaves.next();
    }
    if (leaves.hasEnded()) {
      out.finish();
    }
    return leaves.hasEnded();
  }

  private void rewrite(IndexFileCursor leaf, IndexRunWriter out) throws IOException {
    for (; !leaf.hasEnded(); leaf.next()) {
      Set<Integer> lost = losses.get(leaf.key());
      int kept = takeBuckets(leaf, lost == null ? Set.of() : lost);
      if (lost == null || kept > 0) {
        out.add(leaf.keyBytes(), 0, leaf.keyLength(), buckets, 0, kept);
      }
    }
  }

  /** Puts those buckets of an entry that are not lost in {@link #buckets}, and counts them. */
  private int takeBuckets(IndexFileCursor entry, Set<Integer> lost) {
    int kept = 0;
    for (int bucket; (bucket = entry.nextBucket()) != IndexRunCursor.NO_BUCKET; ) {
      if (!lost.contains(bucket)) {
        buckets[kept++] = bucket;
      }
    }
    return kept;
  }
}
