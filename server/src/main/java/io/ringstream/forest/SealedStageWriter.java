package io.ringstream.forest;

import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.forest.journal.JournalContents;
import io.ringstream.forest.journal.JournalOffset;
import io.ringstream.forest.journal.StageJournal;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the files that replace a sealed stage: a {@link DirectoryRun} for each partition, and the
 * {@link RetiredStageFile}. It works in short steps, because the stage is still part of the ring.
 * The files are not synced: the replicas copy them, and a host that restarts exports again.
 */
public final class SealedStageWriter implements AutoCloseable {
  private static final int STEP_BLOCKS = 16_384;
  private static final int STEP_JOURNAL_BYTES = 512 * 1024;
  private static final int PREFETCH_BLOCKS = 128;

  private final long generation;
  private final int stage;
  private final UnionFind blocks;
  private final Contents contents;
  private final StageJournal journal;
  private final JournalContents journalContents;
  private final DirectoryPartitioner partitioning;
  private final Path folder;

  /** What is left to do. A step may put further steps at the front. */
  private final Deque<Runnable> steps = new ArrayDeque<>();

  private @Nullable PagedFileWriter file;
  private long earlierFilesBytes;

  /** All that a stage holds. */
  record Contents(
      UnionFind blocks,
      SetIds ids,
      StageJournal journal,
      JournalContents journalContents,
      ByteRange pieceZones,
      ByteRange lists) {}

  SealedStageWriter(
      long generation,
      int stage,
      Contents contents,
      DirectoryPartitioner partitioning,
      Path folder) {
    this.generation = generation;
    this.stage = stage;
    this.contents = contents;
    this.blocks = contents.blocks();
    this.journal = contents.journal();
    this.journalContents = contents.journalContents();
    this.partitioning = partitioning;
    this.folder = folder;
    steps.add(
        () ->
            new StageFileSteps(open(partitioning.ofStage(stage), ForestFileId.Kind.STAGE))
                .copyJournal(JournalOffset.EMPTY));
    IntStream.range(0, partitioning.partitions())
        .forEach(partition -> steps.add(() -> startRun(partition)));
  }

  /**
   * Does a few milliseconds of work, and returns true once all files are written.
   *
   * @throws io.ringstream.forest.journal.CorruptJournalException if the stage must be loaded again
   */
  public boolean step() {
    steps.remove().run();
    return steps.isEmpty();
  }

  public long writtenBytes() {
    return earlierFilesBytes + (file == null ? 0 : file.writtenBytes());
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
    }
  }

  private PagedFileWriter open(int partition, ForestFileId.Kind kind) {
    var id = ForestFileId.ofStage(generation, partition, kind, stage);
    earlierFilesBytes = writtenBytes();
    file =
        new PagedFileWriter(
            folder.resolve(id.exportName()), id, "export", PagedFileWriter.Durability.TRANSIENT);
    return file;
  }

  private void startRun(int partition) {
    int expected = blocks.labelCount() / partitioning.partitions();
    var run =
        new DirectoryRunWriter(
            open(partition, ForestFileId.Kind.RUN),
            partitioning,
            expected,
            !contents.ids().isEmpty());
    long from = partitioning.firstKey(partition);
    long to = partitioning.firstKey(partition + 1);
    writeRecords(run, from, to, Math.ceilDiv(to - from, expected / STEP_BLOCKS + 1));
  }

  private void writeRecords(DirectoryRunWriter run, long fromKey, long endKey, long keysPerStep) {
    long toKey = Math.min(endKey, fromKey + keysPerStep);
    int[] sorted = blocks.sortedByKey(fromKey, toKey);
    var record = ByteBuffer.allocate(DirectoryRun.recordBytes(true));
    for (int from = 0; from < sorted.length; from += PREFETCH_BLOCKS) {
      int to = Math.min(sorted.length, from + PREFETCH_BLOCKS);
      for (int i = from; i < to; i++) {
        blocks.warm(sorted[i]);
      }
      for (int i = from; i < to; i++) {
        record.clear().putLong(blocks.high(sorted[i])).putLong(blocks.low(sorted[i]));
        LabelLookupResults.write(record, stage, blocks, contents.ids(), sorted[i]);
        run.add(record, 0);
      }
    }
    if (toKey < endKey) {
      steps.push(() -> writeRecords(run, toKey, endKey, keysPerStep));
    } else {
      run.commit();
    }
  }

  /**
   * Writes the parts of the stage file in the order in which {@link RetiredStageFile} draws them.
   */
  private final class StageFileSteps {
    private static final int STEP_ROWS = 8 * STEP_BLOCKS;

    private final PagedFileWriter writer;
    private final PagedFileWriter.Section out;
    private final LongStream.Builder offsets = LongStream.builder();
    private final List<Zone> zones = new ArrayList<>();
    private int sets;

    private record Zone(int lastRoot, long minSize, long maxSize) {}

    StageFileSteps(PagedFileWriter writer) {
      this.writer = writer;
      this.out = writer.section(RetiredStageFile.JOURNAL_OFFSET);
    }

    void copyJournal(JournalOffset from) {
      StageJournal.Frames frames = journal.readSound(from, STEP_JOURNAL_BYTES);
      out.put(frames.bytes(), 0, frames.bytes().length);
      steps.push(
          frames.end().equals(journal.end())
              ? this::writeLandmarks
              : () -> copyJournal(frames.end()));
    }

    private void writeLandmarks() {
      offsets.add(out.offset());
      for (int landmark = 0; landmark < journalContents.landmarks(); landmark++) {
        out.putLong(journalContents.offset(landmark));
        out.putInt(journalContents.blocksBefore(landmark));
        out.putInt(journalContents.joinsBefore(landmark));
      }
      offsets.add(out.offset());
      writeBlocks(0);
    }

    private void writeBlocks(int from) {
      int to = Math.min(blocks.count(), from + STEP_ROWS);
      for (int block = from; block < to; block++) {
        out.putLong((long) blocks.joinNumber(block) << Integer.SIZE | blocks.neighbour(block));
      }
      if (to < blocks.count()) {
        steps.push(() -> writeBlocks(to));
      } else {
        offsets.add(out.offset());
        steps.push(() -> writeSets(0));
      }
    }

    private void writeSets(int from) {
      int to = Math.min(blocks.count(), from + STEP_ROWS);
      for (int block = from; block < to; block++) {
        if (blocks.isRoot(block)) {
          writeSet(block, blocks.size(block));
        }
      }
      steps.push(to < blocks.count() ? () -> writeSets(to) : this::writeZones);
    }

    private void writeSet(int root, long size) {
      out.putInt(root);
      out.putLong(size);
      out.putLong(blocks.high(root));
      out.putLong(blocks.low(root));
      Zone zone =
          sets++ % RetiredStageFile.SETS_PER_ZONE == 0
              ? new Zone(root, size, size)
              : zones.removeLast();
      zones.add(new Zone(root, Math.min(size, zone.minSize()), Math.max(size, zone.maxSize())));
    }

    private void writeZones() {
      offsets.add(out.offset());
      for (Zone zone : zones) {
        out.putInt(zone.lastRoot());
        out.putLong(zone.minSize());
        out.putLong(zone.maxSize());
      }
      offsets.add(out.offset());
      writeIds(contents.ids().isEmpty() ? blocks.count() : 0);
    }

    private void writeIds(int from) {
      int to = Math.min(blocks.count(), from + STEP_ROWS);
      IntStream.range(from, to).forEach(this::writeIdsOf);
      steps.push(
          to < blocks.count()
              ? () -> writeIds(to)
              : () ->
                  copy(contents.pieceZones(), 0, () -> copy(contents.lists(), 0, this::commit)));
    }

    private void writeIdsOf(int block) {
      contents
          .ids()
          .forEach(
              block,
              (id, size) -> {
                out.putInt(block);
                out.putLong(size);
                out.putLong(id.high());
                out.putLong(id.low());
              });
    }

    private void copy(ByteRange part, long from, Runnable next) {
      if (from == 0) {
        offsets.add(out.offset());
      }
      int length = (int) Math.min(STEP_JOURNAL_BYTES, part.size() - from);
      out.put(part.read(from, length).array(), 0, length);
      steps.push(from + length < part.size() ? () -> copy(part, from + length, next) : next);
    }

    private void commit() {
      offsets.add(out.offset());
      out.finish();
      writer.commitWithHeader(offsets.build().toArray());
    }
  }
}
