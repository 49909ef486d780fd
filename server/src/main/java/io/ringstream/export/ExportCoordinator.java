package io.ringstream.export;

import io.ringstream.backup.store.BackupStoreException;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.StoredExport;
import io.ringstream.metadata.StoredExport.Phase;
import io.ringstream.platform.loop.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Looks at an export's store before the build, and writes the manifest after it. It runs beside the
 * active controller, and keeps nothing that another node would need in order to take over.
 */
public final class ExportCoordinator {
  private static final long TICK_MILLIS = 200;

  private final ExportContext context;
  private final MetadataCache metadataCache;
  private final BooleanSupplier leads;
  private final AtomicBoolean isStarted = new AtomicBoolean();
  private final Map<StoredExport, Long> failingSinceMillis = new HashMap<>();

  public ExportCoordinator(
      ExportContext context, MetadataCache metadataCache, BooleanSupplier leads) {
    this.context = context;
    this.metadataCache = metadataCache;
    this.leads = leads;
  }

  /** Starts its loop once the cluster has an unfinished export. */
  public void start() {
    metadataCache.watchInline(
        metadata -> {
          if (!metadata.forests().exports().stream().allMatch(StoredExport::hasEnded)
              && !isStarted.getAndSet(true)) {
            context.loop().get().execute(this::tick);
          }
        });
  }

  private void tick() {
    ClusterMetadata metadata = metadataCache.metadata();
    List<StoredExport> due =
        metadata.forests().exports().stream()
            .filter(it -> it.phase() == Phase.ORDERED || it.phase() == Phase.WRITTEN)
            .filter(_ -> leads.getAsBoolean())
            .toList();
    failingSinceMillis.keySet().retainAll(due);
    CompletableFuture<?>[] steps =
        due.stream().map(it -> step(metadata, it)).toArray(CompletableFuture<?>[]::new);
    long millis = failingSinceMillis.isEmpty() ? TICK_MILLIS : ExportContext.RETRY_MILLIS;
    CompletableFuture.allOf(steps)
        .whenComplete((_, _) -> context.loop().get().after(millis, this::tick));
  }

  /** An earlier result stands if its files are there, and its cursor still works. */
  private static StoredExport afterOrder(
      ClusterMetadata metadata, StoredExport export, ExportFolder folder) {
    StoredExport.Attempt earlier = export.attempt();
    if (earlier != null
        && !earlier.start().hasExpired(metadata)
        && folder.hasAllFilesOf(earlier.start().text(metadata.key()))) {
      return export.in(Phase.DONE, earlier);
    }
    folder.requireNoExport();
    return export.in(Phase.WAITING, null);
  }

  private CompletableFuture<?> step(ClusterMetadata metadata, StoredExport export) {
    EventLoop loop = context.loop().get();
    try (var folder = new ExportFolder(context.stores(), export)) {
      if (export.phase() == Phase.ORDERED) {
        return context.advance(export, afterOrder(metadata, export, folder));
      }
      folder.finish(export.begun(), export.begun().start().text(metadata.key()));
      return context.advance(export, export.in(Phase.DONE, export.begun()));
    } catch (BackupStoreException failure) {
      long sinceMillis = failingSinceMillis.computeIfAbsent(export, _ -> loop.nowMillis());
      return failure.isPermanent()
              || loop.nowMillis() - sinceMillis >= ExportContext.PATIENCE_MILLIS
          ? context.fail(export, failure.getMessage())
          : CompletableFuture.completedFuture(true);
    }
  }
}
