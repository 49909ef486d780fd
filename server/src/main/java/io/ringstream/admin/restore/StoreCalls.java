package io.ringstream.admin.restore;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.backup.format.BackupRepository;
import io.ringstream.backup.store.BackupLocation;
import io.ringstream.backup.store.BackupStore;
import io.ringstream.backup.store.BackupStoreException;
import io.ringstream.platform.rpc.RpcException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a store for a caller that must not block. Whatever the store does is only a refusal. */
final class StoreCalls {
  private static final Logger LOG = LoggerFactory.getLogger(StoreCalls.class);

  private StoreCalls() {}

  static <T> CompletableFuture<T> start(
      BackupStore.Factory stores, String url, Function<BackupRepository, T> read) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (BackupRepository store = open(stores, url)) {
            return read.apply(store);
          } catch (RuntimeException failure) {
            throw asRefusal(failure);
          }
        },
        Thread.ofPlatform().daemon().name("restore-read")::start);
  }

  static BackupRepository open(BackupStore.Factory stores, String url) {
    return new BackupRepository(stores.open(BackupLocation.parse(url)));
  }

  /** Its code tells whether a later try may succeed. */
  static Refusal asRefusal(RuntimeException failure) {
    return switch (failure) {
      case Refusal refusal -> refusal;
      case BackupStoreException store ->
          new Refusal(store.isPermanent() ? Code.CONFLICT : Code.UNAVAILABLE, store.getMessage());
      case RpcException rpc ->
          Refusal.unavailable("A request has failed: " + rpc.getMessage() + ".");
      default -> {
        LOG.error("A backup cannot be restored", failure);
        yield new Refusal(Code.CONFLICT, "The backup cannot be restored: see the nodes' logs.");
      }
    };
  }
}
