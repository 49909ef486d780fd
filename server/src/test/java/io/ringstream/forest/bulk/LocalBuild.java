package io.ringstream.forest.bulk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.ringstream.forest.ForestTotals;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.platform.disk.FileIo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Runs a build's tasks one after another, and keeps their blocks on the heap. */
public final class LocalBuild {
  final ListMultimap<Address, ByteBuffer> blocks = ArrayListMultimap.create();
  BuildStep step = BuildStep.FIRST;
  long spilledBytes;
  PagedFileWriter.Durability durability = PagedFileWriter.Durability.TRANSIENT;

  private final BuildSpec spec;
  private final Path folder;
  private final ObjIntConsumer<LinkTask> linksOfShard;
  private final List<TaskSummary> summaries = new ArrayList<>();
  private int scratchFiles;

  record Address(BuildStep.Input input, int task) {}

  public LocalBuild(BuildSpec spec, Path folder, ObjIntConsumer<LinkTask> linksOfShard) {
    this.spec = spec;
    this.folder = folder;
    this.linksOfShard = linksOfShard;
  }

  public static ForestFileId fileId(int partition, ForestFileId.Kind kind) {
    return ForestFileId.ofStage(1, partition, kind, 0);
  }

  public ForestTotals run() {
    do {
      runStep();
    } while (advance());
    return totals();
  }

  ForestTotals totals() {
    return TaskSummary.totals(summaries);
  }

  void runStep() {
    summaries.clear();
    for (int task = 0; task < step.tasks(spec); task++) {
      summaries.add(step.number() == 0 ? contract(task) : runTask(task));
    }
  }

  boolean advance() {
    if (step.isLast()) {
      return false;
    }
    blocks.keySet().removeIf(address -> !step.isReadLater(spec, address.input));
    step = step.next(spec, summaries);
    return true;
  }

  private TaskSummary contract(int shard) {
    var part = ShardPart.of(spec, 0, shard);
    try (var task = LinkTask.create(spec, part, part.length(), new Output(shard))) {
      linksOfShard.accept(task, shard);
      return task.finish();
    }
  }

  private TaskSummary runTask(int number) {
    try (BuildTask task = BuildTask.create(spec, step, number, new Output(number))) {
      for (BuildStep.Input input : step.inputs(spec)) {
        for (int to = number; to < (step.gathers() ? spec.partitions() : number + 1); to++) {
          for (ByteBuffer block : blocks.get(new Address(input, to))) {
            workUntil(BuildTask.State.NEEDS_INPUT, task);
            task.accept(input.channel(), block);
          }
        }
      }
      workUntil(BuildTask.State.NEEDS_INPUT, task);
      task.endInput();
      workUntil(BuildTask.State.DONE, task);
      return task.summary();
    }
  }

  private static void workUntil(BuildTask.State wanted, BuildTask task) {
    BuildTask.State state;
    do {
      state = task.work();
    } while (state == BuildTask.State.WORKING);
    if (state != wanted) {
      throw new AssertionError("the task is " + state + ", not " + wanted);
    }
  }

  private interface Io<T> {
    T call() throws IOException;
  }

  private static <T> T unchecked(Io<T> io) {
    try {
      return io.call();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private final class Output implements TaskOutput {
    private final int sender;

    Output(int sender) {
      this.sender = sender;
    }

    @Override
    public void send(Channel channel, int task, ByteBuffer block) {
      blocks.put(
          new Address(new BuildStep.Input(step.number(), channel), task),
          ByteBuffer.allocate(block.remaining()).put(block).flip());
    }

    @Override
    public PagedFileWriter newBaseFile(ForestFileId.Kind kind) {
      ForestFileId id = fileId(sender, kind);
      return new PagedFileWriter(folder.resolve(id.exportName()), id, "test", durability);
    }

    @Override
    public PagedFile openEarlier(long generation, ForestFileId.Kind kind) {
      ForestFileId id = fileId(sender, kind);
      return new PagedFile(folder.resolveSibling("" + generation).resolve(id.exportName()), id);
    }

    @Override
    public ScratchFile newScratchFile() {
      Path path = folder.resolve("scratch-" + scratchFiles++);
      FileChannel file = unchecked(() -> FileChannel.open(path, CREATE_NEW, READ, WRITE));
      return new ScratchFile() {
        @Override
        public void append(ByteBuffer bytes) {
          spilledBytes += unchecked(() -> file.write(bytes));
        }

        @Override
        public void read(long offset, ByteBuffer into) {
          unchecked(() -> FileIo.read(file, offset, into));
        }

        @Override
        public void close() {
          unchecked(
              () -> {
                file.close();
                return Files.deleteIfExists(path);
              });
        }
      };
    }
  }
}
