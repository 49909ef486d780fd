package io.ringstream.shard.index;

import io.ringstream.shard.store.PositionRange;
import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntPredicate;

/** Writes one file of {@link PairCounts}. Closing it deletes the file, unless it is published. */
final class PairFileWriter implements AutoCloseable {
  private final LinkIndex files;
  private final RunDraft draft;
  private final IndexRunWriter writer;

  /** {@code times} must include those of all links that it will count. */
  PairFileWriter(
      LinkIndex files,
      long serial,
      PositionRange span,
      int purgedThrough,
      LongSummaryStatistics times)
      throws IOException {
    this.files = files;
    draft =
        files.startDraft(
            new IndexRun(
                serial,
                span,
                purgedThrough,
                times.getMin(),
                times.getMax(),
                IndexRun.Layout.NO_LATE_LINKS));
    try {
      var stretch = new LinkCounts.Stretch(span, times.getMin());
      writer = draft.startFile(IndexLayer.MAIN, new LinkCounts(List.of(stretch), new char[0]));
    } catch (IOException | RuntimeException failure) {
      draft.close();
      throw failure;
    }
  }

  /** Releases before 0.4 named no stretch in a file's counts. */
  static boolean isOfEarlierRelease(LinkIndex files, IndexRun file) throws IOException {
    return files.counts(file, IndexLayer.MAIN).stretches().isEmpty();
  }

  PositionRange span() {
    return draft.run().span();
  }

  boolean isObsolete() {
    return files.isObsolete(draft.run());
  }

  /** The table's busy names get the numbers from {@code firstNumber} on, which must ascend. */
  void addPairs(PairTable table, int firstNumber) throws IOException {
    table.writeTo(writer, firstNumber, draft.run().earliestMillis());
  }

  /** Lists those of the names whose pairs have been added. */
  void publish(NameHashSet names, IntPredicate isCounted) throws IOException {
    var entries = new PairEntries(writer, names);
    for (int name : names.sorted()) {
      if (isCounted.test(name)) {
        entries.addName(name);
      }
    }
    writer.finish();
    writer.close();
    files.publish(draft);
  }

  @Override
  public void close() throws IOException {
    draft.close();
  }
}
