package io.ringstream.ring.stage;

import io.ringstream.directory.ForestFolders;
import io.ringstream.forest.DirectoryPartitioner;
import io.ringstream.forest.SealedStageWriter;
import io.ringstream.forest.Stage;
import io.ringstream.forest.journal.CorruptJournalException;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.ring.protocol.RingContext;
import java.nio.file.Files;
import java.nio.file.Path;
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

  private final EventLoop loop;
  private final long generation;
  private final DirectoryPartitioner partitioning;
  private final Stage stage;
  private final Path folder;
  private final BooleanSupplier hasRingMessages;
  private final Consumer<String> onDamage;
  private @Nullable SealedStageWriter running;

  StageExporter(
      RingContext context,
      ForestGeneration generation,
      int index,
      Stage stage,
      BooleanSupplier hasRingMessages,
      Consumer<String> onDamage) {
    this.hasRingMessages = hasRingMessages;
    this.loop = context.loop();
    this.generation = generation.id();
    this.partitioning = generation.directory().partitioning();
    this.stage = stage;
    this.folder = context.folders().export(generation.ringEpochId(), index);
    this.onDamage = onDamage;
  }

  /** A file that a replica found damaged has been deleted, and then all are written again. */
  void ensureExported() {
    if (running == null && !isComplete()) {
      ForestFolders.create(folder);
      running = stage.export(generation, partitioning, folder);
      step(running, 0);
    }
  }

  /**
   * The folder is deleted along with the journals that the next metadata version no longer needs.
   */
  void close() {
    if (running != null) {
      running.close();
      running = null;
    }
  }

  private boolean isComplete() {
    return Files.isDirectory(folder)
        && ForestFolders.list(folder).size() > partitioning.partitions();
  }

  private void step(SealedStageWriter export, int turnsGiven) {
    if (running != export) {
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
        loop.execute(() -> step(export, 0));
      }
    } catch (CorruptJournalException damage) {
      close();
      onDamage.accept(String.valueOf(damage.getMessage()));
    }
  }
}
