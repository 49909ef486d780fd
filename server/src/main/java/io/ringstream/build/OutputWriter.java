package io.ringstream.build;

import com.google.common.hash.Hashing;
import io.ringstream.controller.protocol.BuildMessages.LinksRead;
import io.ringstream.controller.protocol.BuildMessages.SentBlocks;
import io.ringstream.controller.protocol.BuildMessages.TaskId;
import io.ringstream.controller.protocol.BuildMessages.TaskResult;
import io.ringstream.directory.ForestFolders;
import io.ringstream.forest.bulk.Channel;
import io.ringstream.forest.bulk.TaskOutput;
import io.ringstream.forest.bulk.TaskSummary;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.metadata.ForestBase;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.disk.DiskLedger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Writes all that one attempt at a task produces into one folder, and reserves the room for it. */
final class OutputWriter implements TaskOutput, AutoCloseable {
  // The reservation stays ahead of the writes, by more for a task that has written more.
  private static final long MIN_RESERVED_BYTES = 256 * 1024;
  private static final long MAX_RESERVED_BYTES = 32 << 20;
  private static final long SMALL_VIEW_BYTES = 256 * 1024;

  private final TaskId id;
  private final Path folder;
  private final ForestFolders folders;
  private final DiskLedger ledger;
  private final Map<Channel, ShuffleFile.Writer> shuffleFiles = new EnumMap<>(Channel.class);
  private final List<PagedFileWriter> baseFiles = new ArrayList<>();
  private int scratchFiles;
  private long spilledBytes;
  private DiskLedger.Reservation room;
  private long reservedFromBytes;
  private long renewAtBytes;

  OutputWriter(TaskId id, Path folder, ForestFolders folders, DiskLedger ledger) {
    this.folders = folders;
    this.id = id;
    this.folder = folder;
    this.ledger = ledger;
    this.room = ledger.reserve(0);
  }

  @Override
  public void send(Channel channel, int task, ByteBuffer block) {
    if (block.hasRemaining()) {
      shuffleFiles
          .computeIfAbsent(
              channel,
              _ -> new ShuffleFile.Writer(channel, spill(OutputStore.shuffleFile(folder, channel))))
          .add(task, block);
    }
  }

  @Override
  public TaskOutput.ScratchFile newScratchFile() {
    return spill(folder.resolve("scratch-" + scratchFiles++));
  }

  @Override
  public PagedFileWriter newBaseFile(ForestFileId.Kind kind) {
    ForestFileId file = OutputStore.baseFile(id, kind);
    baseFiles.add(
        new PagedFileWriter(
            folder.resolve(file.name()), file, "build", PagedFileWriter.Durability.SYNCED));
    return baseFiles.getLast();
  }

  @Override
  public PagedFile openEarlier(long generation, ForestFileId.Kind kind) {
    ForestFileId file = ForestFileId.ofStage(generation, id.task(), kind, ForestBase.STAGE);
    return new PagedFile(folders.forest().resolve(file.path()), file);
  }

  /** Reserves the room for the next slice of work, unless the disk has none. */
  boolean tryReserve() {
    long written = spilledBytes + baseFiles.stream().mapToLong(PagedFileWriter::writtenBytes).sum();
    if (written < renewAtBytes) {
      room.noteWritten(written - reservedFromBytes);
      return true;
    }
    room.close();
    long bytes = Math.clamp(written / 4, MIN_RESERVED_BYTES, MAX_RESERVED_BYTES);
    Optional<DiskLedger.Reservation> granted =
        ledger.tryReserve(priorityOf(ledger, id.generation(), written), bytes);
    if (granted.isPresent()) {
      room = granted.get();
      reservedFromBytes = written;
      renewAtBytes = written + bytes / 2;
    }
    return granted.isPresent();
  }

  /**
   * A cut waits for the build of a watched view, so a small one may go on where other views stop.
   * It still leaves the reserve for the cut. A view with a reserve of its own builds in that.
   */
  static DiskLedger.Priority priorityOf(DiskLedger ledger, long generation, long writtenBytes) {
    if (!ForestGeneration.isOfView(generation)) {
      return DiskLedger.Priority.BUILD;
    }
    DiskLedger.Priority usual =
        writtenBytes < SMALL_VIEW_BYTES ? DiskLedger.Priority.BACKGROUND : DiskLedger.Priority.VIEW;
    return ledger.isOfReservedView(generation)
            && ledger.availableBytes(DiskLedger.Priority.BUILD) > ledger.availableBytes(usual)
        ? DiskLedger.Priority.BUILD
        : usual;
  }

  long sentBytes() {
    return shuffleFiles.values().stream().mapToLong(ShuffleFile.Writer::bytes).sum();
  }

  TaskResult finish(TaskSummary summary, LinksRead read) {
    List<SentBlocks> sent = shuffleFiles.values().stream().map(ShuffleFile.Writer::finish).toList();
    byte[] contents = CborCodec.encode(List.of(id, summary, read, sent));
    long digest = Hashing.murmur3_128().hashBytes(contents).asLong();
    return new TaskResult(id, digest, summary, read.links(), read.counts(), sent);
  }

  @Override
  public void close() {
    shuffleFiles.values().forEach(ShuffleFile.Writer::close);
    room.close();
  }

  private SpillFile spill(Path path) {
    return new SpillFile(path, bytes -> spilledBytes += bytes);
  }
}
