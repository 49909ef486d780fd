package io.ringstream.shard.index;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.shard.store.PositionRange;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Merges adjacent runs into one, in short steps: first their main files, and then their late files.
 */
final class IndexRunMerger implements AutoCloseable {
  private final LinkIndex index;
  private final List<IndexRun> inputs;
  private final RunDraft draft;
  private final Queue<IndexLayer> layersLeft;
  private @Nullable IndexFileMerger merger;
  private long finishedBytes;

  IndexRunMerger(LinkIndex index, List<IndexRun> inputs) throws IOException {
    this.index = index;
    this.inputs = inputs;
    draft =
        index.startDraft(
            new IndexRun(
                index.nextSerial(),
                new PositionRange(inputs.getFirst().span().from(), inputs.getLast().span().to()),
                inputs.stream().mapToInt(index::purgedThrough).min().orElseThrow(),
                inputs.stream().mapToLong(IndexRun::earliestMillis).min().orElseThrow(),
                inputs.stream().mapToLong(IndexRun::latestMillis).max().orElseThrow(),
                inputs.stream().anyMatch(run -> run.layers().contains(IndexLayer.LATE))
                    ? IndexRun.Layout.LATE_LINKS_APART
                    : IndexRun.Layout.NO_LATE_LINKS));
    layersLeft = new ArrayDeque<>(draft.run().layers());
  }

  long writtenBytes() {
    return finishedBytes + (merger == null ? 0 : merger.writtenBytes());
  }

  /** Whether a purge has made this merge obsolete. */
  boolean isObsolete() {
    return index.isObsolete(draft.run());
  }

  /** Does some more of the work. True once the merged run has replaced its inputs. */
  boolean step() throws IOException {
    try {
      IndexFileMerger current = merger == null ? start(layersLeft.remove()) : merger;
      if (!current.step()) {
        return false;
      }
      finishedBytes += current.writtenBytes();
      current.close();
      merger = null;
    } catch (CorruptFileException | NoSuchFileException failure) {
      index.discardDamaged(inputs);
      throw failure;
    }
    if (layersLeft.isEmpty()) {
      index.publish(draft);
    }
    return layersLeft.isEmpty();
  }

  /** Leaves no temporary file behind, whether or not the merge was finished. */
  @Override
  public void close() throws IOException {
    if (merger != null) {
      merger.close();
    }
    draft.close();
  }

  private IndexFileMerger start(IndexLayer layer) throws IOException {
    var counts = new ArrayList<LinkCounts>();
    for (IndexRun run : inputs) {
      counts.add(
          run.layers().contains(layer)
              ? index.counts(run, layer)
              : index.counts(run, IndexLayer.MAIN).withoutLinks());
    }
    merger = new IndexFileMerger(draft.startFile(layer, LinkCounts.merged(draft.run(), counts)));
    for (IndexRun run : inputs) {
      if (run.layers().contains(layer)) {
        int firstBucket = draft.run().bucketOf(run.span().from());
        merger.add(index.open(run, layer), IndexFileMerger.Role.ADDS, firstBucket, new BitSet());
      }
    }
    return merger;
  }
}
