package prototype;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A stage of design R. It joins links until it is full, and after that it only relabels.
 *
 * <pre>journal record = source block i32 | destination block i32 | the link's position i64</pre>
 */
final class Stage {
  private static final int JOURNAL_RECORD_BYTES = 16;

  final int number;
  final UnionFind blocks;
  final Path journalPath;

  /** Each block's {@link SetInfo} on arrival. It is kept only if members will be listed. */
  final long[] origins;

  /** The entities, the groups and the largest size, over this stage and all before it. */
  final long[] totals;

  private final DataOutputStream journal;
  private final ByteBuffer record = ByteBuffer.allocate(JOURNAL_RECORD_BYTES);
  private final long maxLinks;
  private long linksEntered;
  private boolean sealed;

  Stage(int number, long[] totals, Path folder, Options options) {
    int capacity = StageHost.capacity(options);
    this.maxLinks = options.retiresStages() ? capacity : Long.MAX_VALUE;
    this.number = number;
    this.blocks = new UnionFind(capacity);
    this.totals = totals;
    this.origins = options.flag("evidence") ? new long[capacity] : null;
    this.journalPath = folder.resolve("journal-" + number);
    try {
      this.journal =
          new DataOutputStream(
              new BufferedOutputStream(Files.newOutputStream(journalPath), 1 << 16));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  boolean isSealed() {
    return sealed;
  }

  /** Takes what it can of the bundle, and returns what is left for the next stage. */
  Bundle pass(Bundle bundle) {
    int[] found = blocks.findAll(bundle.labels(), bundle.labelCount());
    int firstNew = blocks.count();
    int taken = 0;
    while (!sealed && taken < bundle.links().length) {
      // Sealing by links too stops a stage's redundant links from entering the ring for ever.
      if (blocks.count() + 2 > blocks.capacity() || linksEntered++ >= maxLinks) {
        seal();
      } else {
        join(bundle, bundle.links()[taken++], found);
      }
    }
    blocks.enterFrom(firstNew);
    Counter.BUILDER_LINKS.add(taken);
    if (taken == bundle.links().length) {
      return Bundle.ofEntities(Rpc.EMPTY);
    }
    relabel(bundle, found);
    return bundle.reduce(taken);
  }

  void relabel(Bundle questions) {
    relabel(questions, blocks.findAll(questions.labels(), questions.labelCount()));
  }

  void seal() {
    sealed = true;
    try {
      journal.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    Counter.DISK_BYTES.add(journal.size());
    Counter.WRITTEN_BYTES.add(journal.size());
  }

  private void relabel(Bundle bundle, int[] found) {
    for (int label = 0; label < found.length; label++) {
      if (found[label] != UnionFind.NONE) {
        int root = blocks.root(found[label]);
        bundle.set(
            label, blocks.high(root), blocks.low(root), SetInfo.of(number, blocks.size(root)));
      }
    }
  }

  private void join(Bundle bundle, long link, int[] found) {
    int src = admit(bundle, Bundle.src(link), found);
    int dst = admit(bundle, Bundle.dst(link), found);
    int srcRoot = blocks.root(src);
    int dstRoot = blocks.root(dst);
    if (srcRoot == dstRoot) {
      return;
    }
    totals[1]--;
    totals[2] = Math.max(totals[2], blocks.size(srcRoot) + blocks.size(dstRoot));
    if (blocks.smaller(srcRoot, dstRoot) == srcRoot) {
      blocks.join(srcRoot, src, dstRoot, dst, 0);
    } else {
      blocks.join(dstRoot, dst, srcRoot, src, 0);
    }
    try {
      journal.write(record.clear().putInt(src).putInt(dst).putLong(Bundle.position(link)).array());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private int admit(Bundle bundle, int label, int[] found) {
    if (found[label] == UnionFind.NONE) {
      long info = bundle.infos()[label];
      if (info == 0) {
        totals[0]++;
        totals[1]++;
        totals[2] = Math.max(totals[2], 1);
      }
      long size = Math.max(1, SetInfo.size(info));
      found[label] =
          blocks.append(bundle.labels()[2 * label], bundle.labels()[2 * label + 1], size);
      if (origins != null) {
        origins[found[label]] = info;
      }
    }
    return found[label];
  }
}
