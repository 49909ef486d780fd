package io.ringstream.forest.bulk;

import static java.util.Objects.requireNonNull;

import io.ringstream.forest.DirectoryPartitioner;
import io.ringstream.forest.OffHeapMemory;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.forest.pairs.TableSource;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Makes the tables, sorters, senders and files of one task, and closes them together. */
final class TaskContext {
  static final int RECORDS_PER_PREFETCH = 128;

  final BuildSpec spec;
  final int task;

  /** What a prefetch has read goes here, or the compiler would drop the reads. */
  long prefetched;

  private final DirectoryPartitioner partitioner;
  private final TaskOutput output;
  private final List<RecordSender> senders = new ArrayList<>();
  private final ArrayDeque<Runnable> closers = new ArrayDeque<>();

  TaskContext(BuildSpec spec, int task, TaskOutput output) {
    this.spec = spec;
    this.task = task;
    this.partitioner = spec.partitioner();
    this.output = output;
  }

  /** The partition of the vertex with that low half. */
  int home(long low) {
    return partitioner.ofLabel(low);
  }

  RecordSender newSender(Channel channel) {
    senders.add(new RecordSender(channel, spec, output));
    return senders.getLast();
  }

  /** It takes that many eighths of the task's memory. */
  RecordSorter newSorter(int width, RecordSorter.Keys keys, double eighths) {
    var sorter =
        new RecordSorter(width, keys, spec.eighthsOfMemory(eighths), output::newScratchFile);
    closers.add(sorter::close);
    return sorter;
  }

  /** For records that begin with a vertex of this partition. */
  RecordSorter newVertexSorter(Channel channel, int keyWords, double eighths) {
    var keys =
        new RecordSorter.Keys(
            keyWords, partitioner.firstLow(task), partitioner.firstLow(task + 1) - 1);
    return newSorter(channel.width, keys, eighths);
  }

  MemorySegment newMemory(long bytes) {
    var memory = new OffHeapMemory(bytes);
    closers.add(memory::close);
    return memory.segment();
  }

  PagedFileWriter newBaseFile(ForestFileId.Kind kind) {
    PagedFileWriter file = output.newBaseFile(kind);
    closers.add(file::close);
    return file;
  }

  /** The build must keep a table of pairs. */
  TableSource tableSource() {
    return requireNonNull(spec.table());
  }

  /** A file of the earlier table. */
  PagedFile openEarlier(ForestFileId.Kind kind) {
    PagedFile file = output.openEarlier(tableSource().generation(), kind);
    closers.add(file::close);
    return file;
  }

  void flush() {
    senders.forEach(RecordSender::flush);
  }

  void close() {
    while (!closers.isEmpty()) {
      closers.remove().run();
    }
  }
}
