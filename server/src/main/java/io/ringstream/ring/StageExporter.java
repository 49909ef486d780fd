package io.ringstream.ring;

import io.ringstream.directory.ForestFolders;
import io.ringstream.disk.Durably;
import io.ringstream.forest.DamagedJournal;
import io.ringstream.forest.Partitioning;
import io.ringstream.forest.Stage;
import io.ringstream.forest.StageExport;
import io.ringstream.net.Loop;
import io.ringstream.plan.Generation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link StageExport} of a sealed stage between its parcels. It starts before the stage is
 * final, so the files are mostly ready when control lets the replicas fetch them.
 */
final class StageExporter {
  /** A step takes as long as a few parcels, so waiting parcels get this many turns for its one. */
  private static final int PARCELS_PER_STEP = 8;

  private final Loop loop;
  private final long generation;
  private final Partitioning partitioning;
  private final Stage stage;
  private final Path folder;
  private final BooleanSupplier hasParcels;
  private final Consumer<String> onDamage;
  private @Nullable StageExport running;

  StageExporter(
      Site site,
      Generation generation,
      int index,
      Stage stage,
      BooleanSupplier hasParcels,
      Consumer<String> onDamage) {
    this.hasParcels = hasParcels;
    this.loop = site.loop();
    this.generation = generation.id();
    this.partitioning = generation.directory().partitioning();
    this.stage = stage;
    this.folder = site.folders().export(generation.layoutId(), index);
    this.onDamage = onDamage;
  }

  /** A file that a replica found damaged has been deleted, and then all are written again. */
  void ensureExported() {
    if (running == null && !isComplete()) {
      Durably.createDirectories(folder);
      running = stage.export(generation, partitioning, folder);
      step(running, 0);
    }
  }

  /** The folder is deleted along with the journals that the next plan no longer needs. */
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

  private void step(StageExport export, int turnsGiven) {
    if (running != export) {
      return;
    }
    if (turnsGiven < PARCELS_PER_STEP && hasParcels.getAsBoolean()) {
      loop.execute(() -> step(export, turnsGiven + 1));
      return;
    }
    try {
      if (export.step()) {
        close();
      } else {
        loop.execute(() -> step(export, 0));
      }
    } catch (DamagedJournal damage) {
      close();
      onDamage.accept(String.valueOf(damage.getMessage()));
    }
  }
}
