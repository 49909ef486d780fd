package io.ringstream.admin.backup.write;

import com.google.common.base.Suppliers;
import io.ringstream.api.Refusal;
import io.ringstream.backup.format.BackupRepository;
import io.ringstream.backup.store.BackupLocation;
import io.ringstream.backup.store.BackupStore;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.read.BackupSource;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs this node's {@link ShardTask}s, for as long as a coordinator asks about them. A task that
 * has ended or failed is reported once, and starts afresh with the next request.
 */
public final class BackupWorker {
  private static final long ABANDONED_AFTER_MILLIS = 30_000;

  private final EventLoop main;
  private final Supplier<EventLoop> loop;
  private final MetadataCache metadataCache;
  private final BackupStore.Factory stores;
  private final Map<ShardTask.Order, Attempt> attempts = new HashMap<>();

  /** By the start of a backup, of which it keeps one. Only {@link #loop} uses it. */
  private final Map<Long, Map<String, Long>> verifiedSizes = new HashMap<>();

  public BackupWorker(
      LoopRpc main,
      Supplier<EventLoop> newLoop,
      MetadataCache metadataCache,
      BackupSource source,
      BackupStore.Factory stores) {
    this.main = main.loop();
    this.loop = Suppliers.memoize(newLoop::get);
    this.metadataCache = metadataCache;
    this.stores = stores;
    main.answer(
        ShardTask.UploadShard.class,
        order ->
            poll(
                order,
                files ->
                    new ShardUpload(
                        order, () -> whileRunning(order), source, files, verifiedSizesOf(order))));
    main.answer(
        ShardTask.SweepShard.class, order -> poll(order, files -> new ShardSweep(order, files)));
  }

  private Map<String, Long> verifiedSizesOf(ShardTask.UploadShard order) {
    verifiedSizes.keySet().removeIf(backup -> backup != order.startedMillis());
    return verifiedSizes.computeIfAbsent(order.startedMillis(), _ -> new HashMap<>());
  }

  private ClusterMetadata whileRunning(ShardTask.UploadShard order) {
    ClusterMetadata metadata = metadataCache.atLeast(order.metadataVersion());
    if (metadata.backups().running().stream()
        .noneMatch(it -> it.startedMillis() == order.startedMillis())) {
      throw RpcException.declined("the backup has ended");
    }
    return metadata;
  }

  private ShardTask.Report poll(ShardTask.Order order, Function<BackupRepository, ShardTask> task) {
    Attempt attempt = attempts.get(order);
    if (attempt == null) {
      var started =
          new Attempt(order instanceof ShardTask.SweepShard ? StoreSweep.THREADS : loop.get());
      attempts.put(order, started);
      started.executor.execute(() -> started.begin(order, task));
      forgetOnceAbandoned(order, started);
      return started.report;
    }
    attempt.wasPolled = true;
    Refusal failure = attempt.failure;
    if (failure != null) {
      attempts.remove(order);
      throw failure;
    }
    ShardTask.Report report = attempt.report;
    if (report.done()) {
      attempts.remove(order);
    }
    return report;
  }

  private void forgetOnceAbandoned(ShardTask.Order order, Attempt attempt) {
    attempt.wasPolled = false;
    main.after(
        ABANDONED_AFTER_MILLIS,
        () -> {
          if (attempt.wasPolled) {
            forgetOnceAbandoned(order, attempt);
          } else {
            attempt.isAbandoned = true;
            attempts.remove(order, attempt);
          }
        });
  }

  private final class Attempt {
    private final Executor executor;
    private volatile ShardTask.Report report = ShardTask.Report.at(0);
    private volatile @Nullable Refusal failure;
    private volatile boolean isAbandoned;
    private boolean wasPolled;
    private @Nullable BackupRepository files;

    Attempt(Executor executor) {
      this.executor = executor;
    }

    void begin(ShardTask.Order order, Function<BackupRepository, ShardTask> task) {
      guard(
          () -> {
            files = new BackupRepository(stores.open(BackupLocation.parse(order.to())));
            step(task.apply(files));
          });
    }

    private void step(ShardTask task) {
      report = task.step();
      if (report.done() || isAbandoned) {
        close();
      } else {
        executor.execute(() -> guard(() -> step(task)));
      }
    }

    /** As everywhere, a failure of the node's own disk stops the node. */
    private void guard(Runnable work) {
      try {
        work.run();
      } catch (UncheckedIOException diskFailed) {
        throw diskFailed;
      } catch (RuntimeException thrown) {
        close();
        failure = BackupProblem.of(thrown).asRefusal();
      }
    }

    private void close() {
      if (files != null) {
        files.close();
      }
    }
  }
}
