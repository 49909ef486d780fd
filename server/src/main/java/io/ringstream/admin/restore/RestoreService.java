package io.ringstream.admin.restore;

import io.ringstream.admin.backup.BlockingCalls;
import io.ringstream.api.Refusal;
import io.ringstream.api.Restore;
import io.ringstream.backup.format.BackupManifest;
import io.ringstream.backup.format.BackupRepository;
import io.ringstream.backup.format.ManifestFile;
import io.ringstream.backup.store.BackupLocation;
import io.ringstream.controller.protocol.RestoreMessages.CurrentRestore;
import io.ringstream.controller.protocol.RestoreMessages.ReadRestore;
import io.ringstream.controller.protocol.RestoreMessages.ReportRestore;
import io.ringstream.controller.protocol.RestoreMessages.StartRestore;
import io.ringstream.metadata.StoredRestore;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and shows a restore, and runs the nodes' part of it while this node is the active
 * controller. Any thread may call.
 */
public final class RestoreService implements ClusterApi.Restores {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreService.class);
  private static final long TIMEOUT_MILLIS = 2_000;
  private static final long CHECK_EVERY_MILLIS = 500;
  private static final long KEEP_LISTING_MILLIS = 10_000;

  private final RestoreContext context;
  private final EventLoop loop;
  private final BooleanSupplier isActiveController;
  private final Map<String, CompletableFuture<List<ManifestFile>>> listings = new HashMap<>();
  private @Nullable Thread runner;
  private boolean isChecking;

  public RestoreService(
      RestoreContext context, ClusterApi.Links links, BooleanSupplier isActiveController) {
    this.context = context;
    this.loop = context.endpoint().loop();
    this.isActiveController = isActiveController;
    context
        .endpoint()
        .serve(PageLoader.LoadPage.class, new PageLoader(context.stores(), links)::load);
    context
        .metadata()
        .watch(
            loop,
            _ -> {
              if (!isChecking) {
                check();
              }
            });
  }

  @Override
  public CompletableFuture<Restore> start(Restore.Options options, Author author) {
    String store = BackupLocation.parse(options.from()).url();
    return loop.submit(() -> list(store))
        .thenCompose(
            all -> {
              StoredRestore.Source source = choose(all, options.backup());
              var request =
                  new StoredRestore.Request(
                      source,
                      options,
                      author.name(),
                      context.calendar().millis(),
                      bytesOf(source, all));
              return ask(new StartRestore(request, author));
            });
  }

  @Override
  public CompletableFuture<Restore> report(Restore.Report report, Author author) {
    if (report.safeguards() != null && report.safeguards().learned() != null) {
      context.metadata().metadata().requireFinalizedForRestore();
    }
    return ask(new ReportRestore(report, context.calendar().millis(), author));
  }

  @Override
  public CompletableFuture<Restore> find() {
    return ask(new ReadRestore());
  }

  /** A slow store's listing outlives its request, so that the client's next try can use it. */
  private CompletableFuture<List<ManifestFile>> list(String store) {
    CompletableFuture<List<ManifestFile>> listing =
        listings.computeIfAbsent(
            store, _ -> StoreCalls.start(context.stores(), store, BackupRepository::manifests));
    var reply = new CompletableFuture<List<ManifestFile>>();
    Consumer<Boolean> forget =
        wasUsed ->
            loop.after(wasUsed ? 0 : KEEP_LISTING_MILLIS, () -> listings.remove(store, listing));
    loop.when(
        listing,
        all -> forget.accept(reply.complete(all)),
        failure -> forget.accept(reply.completeExceptionally(failure)));
    loop.after(
        TIMEOUT_MILLIS,
        () ->
            reply.completeExceptionally(
                Refusal.unavailable("The store has yet to list its backups. Send it again.")));
    return reply;
  }

  /** A restore that has begun stays with its backup, though the store may have a newer one. */
  private StoredRestore.Source choose(List<ManifestFile> all, @Nullable String id) {
    StoredRestore begun = context.metadata().metadata().restore();
    return all.stream()
        .flatMap(file -> Stream.ofNullable(file.content()))
        .map(RestoreService::sourceOf)
        .filter(source -> id == null && begun != null && source.equals(begun.request().source()))
        .findFirst()
        .orElseGet(() -> sourceOf(StoredBackupReader.choose(all, id)));
  }

  private long bytesOf(StoredRestore.Source source, List<ManifestFile> all) {

    return all.stream()
        .flatMap(file -> Stream.ofNullable(file.content()))
        .filter(backup -> sourceOf(backup).equals(source))
        .flatMap(backup -> backup.shards().stream())
        .mapToLong(BackupManifest.Shard::bytes)
        .sum();
  }

  private static StoredRestore.Source sourceOf(BackupManifest backup) {
    return new StoredRestore.Source(
        BackupRepository.manifestKey(backup.cluster(), backup.startedMillis()),
        backup.id(),
        backup.startedMillis(),
        backup.links());
  }

  private CompletableFuture<Restore> ask(RpcRequest<CurrentRestore> request) {
    return stored(request).thenApply(StoredRestore::describe);
  }

  private CompletableFuture<StoredRestore> stored(RpcRequest<CurrentRestore> request) {
    return context
        .controller()
        .call(request, TIMEOUT_MILLIS)
        .thenApply(
            reply ->
                Optional.ofNullable(reply.restore())
                    .orElseThrow(() -> Refusal.notFound("restore")));
  }

  /** Repeats itself for as long as a restore runs. */
  private void check() {
    StoredRestore restore = context.metadata().metadata().restore();
    isChecking = restore != null && restore.isUpToTheNodes();
    if (!isChecking) {
      return;
    }
    if (runner != null && runner.isAlive()) {
      if (!isActiveController.getAsBoolean()) {
        runner.interrupt();
      }
    } else if (isActiveController.getAsBoolean()) {
      runner = Thread.ofPlatform().daemon().name("restore").start(this::run);
    }
    loop.after(CHECK_EVERY_MILLIS, this::check);
  }

  private void run() {
    try {
      StoredRestore restore = BlockingCalls.await(stored(new ReadRestore()));
      if (restore.isUpToTheNodes()) {
        new RestoreRunner(context, restore).run();
      }
    } catch (Refusal | RpcException | CancellationException | InterruptedException failure) {
      LOG.debug("The restore is left to its next runner: {}", failure.toString());
    }
  }
}
