package io.ringstream.admin.restore;

import io.ringstream.backup.format.PageIndex;
import io.ringstream.backup.store.BackupStore;
import io.ringstream.model.Batch;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.platform.rpc.RpcRequest.Done;
import io.ringstream.service.ClusterApi;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Reads a backup's pages from their store, and saves each as a batch. Every node has one. */
final class PageLoader {
  /** Enough to keep the store, the network and the disks busy together. */
  static final int PAGES_AT_ONCE = 4;

  private static final long SAVE_TIMEOUT_MILLIS = 30_000;

  private final BackupStore.Factory stores;
  private final ClusterApi.Links links;
  private final Semaphore room = new Semaphore(PAGES_AT_ONCE);

  /** {@code offset} counts the backup's links before that page, and so identifies it. */
  record LoadPage(String store, PageIndex.Entry page, long offset) implements RpcRequest<Done> {}

  PageLoader(BackupStore.Factory stores, ClusterApi.Links links) {
    this.stores = stores;
    this.links = links;
  }

  CompletableFuture<Done> load(LoadPage request) {
    if (!room.tryAcquire()) {
      throw RpcException.declined("it is still loading other pages");
    }
    return StoreCalls.start(stores, request.store(), store -> store.links(request.page()))
        .thenCompose(chunks -> links.save(batch(request, chunks), SAVE_TIMEOUT_MILLIS))
        .whenComplete((_, _) -> room.release())
        .thenApply(_ -> Done.DONE);
  }

  /** Each page is a producer, so a shard recognizes it whenever, and from wherever, it comes. */
  private static Batch batch(LoadPage request, List<PackedChunk> chunks) {
    String restorer = Batch.Origin.RESTORER;
    String producer = "page-" + request.offset();
    return new Batch(
        Batch.Origin.of(restorer, producer, 0, request.page().links()),
        new ClientKey(restorer, producer),
        chunks);
  }
}
