package io.ringstream.export;

import io.ringstream.backup.store.BackupStore;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ExportMessages.AdvanceExport;
import io.ringstream.metadata.StoredExport;
import io.ringstream.platform.loop.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What a node writes exports with.
 *
 * @param loop the one loop that waits for the stores
 */
public record ExportContext(
    int node,
    ControllerClient controller,
    BackupStore.Factory stores,
    Supplier<EventLoop> loop,
    StoreFailures failures) {
  static final long TIMEOUT_MILLIS = 3_000;
  static final long RETRY_MILLIS = 1_000;

  /** How long a store may fail in ways that could pass. */
  static final long PATIENCE_MILLIS = 10 * 60_000;

  /** Does nothing if the export has changed meanwhile. */
  CompletableFuture<?> advance(StoredExport export, StoredExport next) {
    return controller.call(new AdvanceExport(export, next), TIMEOUT_MILLIS);
  }

  CompletableFuture<?> fail(StoredExport export, String problem) {
    return advance(export, export.failed("Node " + node + ": " + problem));
  }
}
