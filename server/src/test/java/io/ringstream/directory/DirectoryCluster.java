package io.ringstream.directory;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Jimfs;
import com.google.common.primitives.Ints;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.forest.ForestMemoryLimits;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.EventLoops;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The directory servers of three nodes, on one loop and a disk in memory. The test is their
 * controller.
 */
final class DirectoryCluster implements AutoCloseable {
  static final int NODES = 3;

  private final FileSystem disk = Jimfs.newFileSystem();
  private final ManualEventLoop clock = new ManualEventLoop();
  private final Map<Integer, RunningNode> running = new TreeMap<>();
  private ClusterMetadata metadata = TestMetadata.founding(NODES);
  private @Nullable List<Runnable> stalled;

  DirectoryCluster(DirectoryAssignment directory) {
    commit(generation().with(directory));
    IntStream.range(0, NODES).forEach(this::start);
  }

  ForestGeneration generation() {
    return metadata.forests().serving();
  }

  /** Tells all running nodes, or only those that are given. */
  void commit(ForestGeneration generation, int... only) {
    metadata = metadata.with(generation).withVersion(metadata.version() + 1);
    running.values().stream()
        .filter(process -> only.length == 0 || Ints.contains(only, process.node))
        .forEach(process -> process.metadataCache.adopt(MetadataUpdate.of(metadata, 0)));
  }

  void start(int node) {
    DurableFiles.createDirectories(data(node));
    running.put(node, new RunningNode(node));
    runFor(0);
  }

  void kill(int node) {
    running.remove(node);
  }

  /** From now on no node's bulk loop runs a task, as if each were in a very long sync. */
  void stallBulkWork() {
    stalled = new ArrayList<>();
  }

  /** Returns how many tasks had been waiting. */
  int resumeBulkWork() {
    List<Runnable> waiting = requireNonNull(stalled);
    stalled = null;
    waiting.forEach(Runnable::run);
    return waiting.size();
  }

  void runFor(long millis) {
    clock.runFor(millis);
  }

  <T> T await(CompletableFuture<T> result) {
    runFor(0);
    assertThat(result).isDone();
    return result.join();
  }

  DirectoryServer server(int node) {
    return requireNonNull(running.get(node)).server;
  }

  LabelLookupClient client(int node) {
    RunningNode process = requireNonNull(running.get(node));
    return new LabelLookupClient(new LoopRpc(process, process), process.metadataCache, true);
  }

  Path data(int node) {
    return disk.getPath("/node-" + node);
  }

  @Override
  public void close() throws IOException {
    disk.close();
  }

  private final class BulkLoop implements EventLoop {
    private final EventLoop node;

    BulkLoop(EventLoop node) {
      this.node = node;
    }

    @Override
    public long nowMillis() {
      return node.nowMillis();
    }

    @Override
    public void after(long millis, Runnable task) {
      if (stalled == null) {
        node.after(millis, task);
      } else {
        stalled.add(() -> node.after(millis, task));
      }
    }

    @Override
    public void execute(Runnable task) {
      after(0, task);
    }
  }

  /** Once it is killed, it runs no task and gets no request. */
  private final class RunningNode implements Rpc, EventLoop {
    final int node;
    final ManualRpc handlers = new ManualRpc();
    final MetadataCache metadataCache;
    final DirectoryServer server;

    RunningNode(int node) {
      this.node = node;
      this.metadataCache = TestMetadata.metadataCache(data(node), metadata);
      this.server =
          new DirectoryServer(
              Configs.of(
                  "c",
                  node,
                  TestMetadata.members(NODES),
                  data(node),
                  Duration.ZERO,
                  Duration.ofSeconds(5)),
              this,
              EventLoops.named(name -> name.equals("bulk") ? new BulkLoop(this) : this),
              metadataCache,
              new ForestMemoryLimits(10, 0, 0, 10),
              () -> new NodeReport.Disk(0, false),
              DiskLedger.unlimited());
    }

    @Override
    public int self() {
      return node;
    }

    @Override
    public <R> CompletableFuture<R> call(int to, RpcRequest<R> request, long timeoutMillis) {
      RunningNode other = running.get(to);
      return other == null
          ? failedFuture(RpcException.declined("down"))
          : other.handlers.ask(request);
    }

    @Override
    public <R, Q extends RpcRequest<R>> void serve(
        Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
      handlers.serve(type, handler);
    }

    @Override
    public void meet(Collection<NodeAddress> members) {}

    @Override
    public long nowMillis() {
      return clock.nowMillis();
    }

    @Override
    public void after(long millis, Runnable task) {
      clock.after(
          millis,
          () -> {
            if (running.containsValue(this)) {
              task.run();
            }
          });
    }

    @Override
    public void execute(Runnable task) {
      after(0, task);
    }
  }
}
