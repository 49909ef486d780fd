package io.ringstream.ring.stage;

import io.ringstream.directory.ForestFolders;
import io.ringstream.forest.DirectoryPartitioner;
import io.ringstream.forest.SealedStageWriter;
import io.ringstream.forest.Stage;
import io.ringstream.forest.journal.CorruptJournalException;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.platform.disk.DiskLedger.Reservation;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.ring.protocol.RingContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link SealedStageWriter} of a sealed stage between its ring messages. It starts before
 * the stage is final, so the files are mostly ready when the controller lets the replicas fetch
 * them.
 */
final class StageExporter {
  /**
   * This many waiting messages are handled for each step. A host that cannot keep up always has
   * some waiting, and only the end of its export relieves it, so the export must not starve.
   */
  private static final int RING_MESSAGES_PER_STEP = 2;

  private static final long MAX_BYTES_PER_BLOCK = 100;

  private final RingContext context;
  private final EventLoop loop;
  private final long generation;
  private final DirectoryPartitioner partitioning;
  private final Stage stage;
  private final Path folder;
  private final BooleanSupplier hasRingMessages;
  private final Consumer<String> onDamage;
  private @Nullable Export running;
  private boolean lacksRoom;

  private record Export(SealedStageWriter writer, Reservation room) {}

  StageExporter(
      RingContext context,
      ForestGeneration generation,
      int index,
      Stage stage,
      BooleanSupplier hasRingMessages,
      Consumer<String> onDamage) {
    this.hasRingMessages = hasRingMessages;
    this.context = context;
    this.loop = context.loop();
    this.generation = generation.id();
    this.partitioning = generation.directory().partitioning();
    this.stage = stage;
    this.folder = context.folders().export(generation, index);
    this.onDamage = onDamage;
  }

  /** A file that a replica found damaged has been deleted, and then all are written again. */
  void ensureExported() {
    if (running == null && !isComplete()) {
      Optional<Reservation> room =
          context.tryReserveAsHost(generation, stage.stats().blocks() * MAX_BYTES_PER_BLOCK);
      lacksRoom = room.isEmpty();
      if (room.isPresent()) {
        ForestFolders.create(folder);
        running = new Export(stage.export(generation, partitioning, folder), room.get());
        step(running.writer(), 0);
      }
    }
  }

  boolean lacksRoom() {
    return lacksRoom;
  }

  /**
   * The folder is deleted along with the journals that the next metadata version no longer needs.
   */
  void close() {
    if (running != null) {
      running.writer().close();
      running.room().close();
      running = null;
    }
  }

  private boolean isComplete() {
    return Files.isDirectory(folder)
        && ForestFolders.list(folder).size() > partitioning.partitions();
  }

  private void step(SealedStageWriter export, int turnsGiven) {
    if (running == null || running.writer() != export) {
      return;
    }
    if (turnsGiven < RING_MESSAGES_PER_STEP && hasRingMessages.getAsBoolean()) {
      loop.execute(() -> step(export, turnsGiven + 1));
      return;
    }
    try {
      if (export.step()) {
        close();
      } else {
        running.room().noteWritten(export.writtenBytes());
        loop.execute(() -> step(export, 0));
      }
    } catch (CorruptJournalException damage) {
      close();
      onDamage.accept(String.valueOf(damage.getMessage()));
    }
  }
}
