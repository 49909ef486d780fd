package io.ringstream.shard.scan;

import io.ringstream.api.Answer;
import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.fair.FairShareLimiter;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.read.WatermarkLinkReader;
import io.ringstream.shard.scan.ScanMessages.CountNeighbors;
import io.ringstream.shard.scan.ScanMessages.CountedNeighbors;
import io.ringstream.shard.scan.ScanMessages.Expand;
import io.ringstream.shard.scan.ScanMessages.FindHubs;
import io.ringstream.shard.scan.ScanMessages.FindLinks;
import io.ringstream.shard.scan.ScanMessages.FindNames;
import io.ringstream.shard.scan.ScanMessages.FindWatchedNames;
import io.ringstream.shard.scan.ScanMessages.MeasureHubs;
import io.ringstream.shard.scan.ScanMessages.Scan;
import io.ringstream.shard.scan.ScanMessages.SortLinks;
import io.ringstream.shard.scan.ScanMessages.SortedLinks;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Serves the {@link ScanMessages} for this node's replicas. Requests take turns, step by step. */
public final class ScanService {
  /** The memory that every request needs for buffers, chunks and sets of buckets. */
  private static final int REQUEST_BYTES = 256 * 1024;

  /** Several times what waits to be indexed when all is well, and about 20 ms to scan. */
  public static final long FAR_BEHIND_LINKS = 250_000;

  private final LoopRpc endpoint;
  private final EventLoop loop;
  private final WatermarkLinkReader.Factory readers;
  private final ShorteningAllowance shortening;

  /**
   * In bytes, shared by token. It is taken on the network's thread, so that requests cannot pile up
   * in the loop's queue either. A request that finds none is declined, and goes to another replica.
   */
  private final FairShareLimiter memory;

  /**
   * Requests share three quarters of {@code bytes}. The caches of neighbours and of sorted links
   * may take a quarter each, since all three are seldom full at once.
   */
  public ScanService(LoopRpc endpoint, WatermarkLinkReader.Factory readers, long bytes) {
    memory = new FairShareLimiter(bytes - bytes / 4);
    this.endpoint = endpoint;
    this.loop = endpoint.loop();
    this.readers = readers;
    shortening = new ShorteningAllowance(loop);
    serve(FindLinks.class, FindLinksTask::new);
    serve(ScanMessages.FindLinksAt.class, FindLinksAtTask::new);
    serve(Expand.class, ExpandFrontierTask::new);
    var neighbors = new SortedScanCache<Answer.Neighbor>(loop, bytes / 4);
    serve(
        CountNeighbors.class,
        (source, request) ->
            neighbors.task(
                request,
                maxBytes -> new LinksPerNeighborScan(source, request, maxBytes),
                page -> new CountedNeighbors(List.copyOf(page.rows().values()), page.progress())));
    var links = new SortedScanCache<Link>(loop, bytes / 4);
    serve(
        SortLinks.class,
        (source, request) ->
            links.task(
                request,
                maxBytes -> new LinksByTimeScan(source, request, maxBytes),
                page ->
                    new SortedLinks(
                        List.copyOf(page.rows().keySet()),
                        List.copyOf(page.rows().values()),
                        page.progress())));
    serve(FindNames.class, FindNamesTask::new);
    serve(FindHubs.class, FindHubsTask::new);
    serve(MeasureHubs.class, MeasureHubsTask::new);
    serve(FindWatchedNames.class, new WatchedNameScans()::task);
  }

  private <R, Q extends Scan<R>> void serve(
      Class<Q> type, BiFunction<ScopedLinkSource, Q, ScanTask<R>> newTask) {
    endpoint
        .peers()
        .serve(
            type,
            request -> {
              int bytes =
                  Math.toIntExact(
                      REQUEST_BYTES + request.nameBytes() + request.budget().replyBytes());
              var asker = new ClientKey(request.budget().token(), "");
              if (!tryReserve(asker, bytes)) {
                return CompletableFuture.failedFuture(
                    RpcException.declined("this node is reading for too many questions"));
              }
              long untilMillis = loop.nowMillis() + request.budget().millis();
              return loop.submitReadOnly(
                      () -> {
                        ScopedLinkSource source = ScopedLinkSource.open(readers, request.scope());
                        refuseIfOptionalAndBehind(source, request);
                        var reply = new CompletableFuture<R>();
                        ScanTask<R> task = newTask.apply(source, request);
                        Runnable step =
                            request.budget().onlyShortens()
                                ? () -> shortening.spendOn(task::step)
                                : task::step;
                        run(source, task, step, untilMillis, reply);
                        return reply;
                      })
                  .whenComplete((_, _) -> release(asker, bytes));
            });
  }

  private synchronized boolean tryReserve(ClientKey asker, long bytes) {
    boolean fits = memory.allows(asker, bytes);
    if (fits) {
      memory.add(asker, bytes);
    }
    return fits;
  }

  private synchronized void release(ClientKey asker, long bytes) {
    memory.add(asker, -bytes);
  }

  /** An index is behind because its node is busy, which is the worst time to scan for nothing. */
  private static void refuseIfOptionalAndBehind(ScopedLinkSource source, Scan<?> request) {
    if (request.budget().optional()
        && source.reader().index().unindexed(request.scope().end()) > FAR_BEHIND_LINKS) {
      throw new Refusal(Code.BACKPRESSURE, "The index is behind.");
    }
  }

  /** Runs a task for at least one step, so that a caller who asks again always makes progress. */
  private <R> void run(
      ScopedLinkSource source,
      ScanTask<R> task,
      Runnable step,
      long untilMillis,
      CompletableFuture<R> reply) {
    try {
      if (!task.isDone()) {
        step.run();
      }
      if (task.isDone() || loop.nowMillis() >= untilMillis) {
        source.reader().requireNoLaterCut();
        reply.complete(task.result());
      } else {
        loop.execute(() -> run(source, task, step, untilMillis, reply));
      }
    } catch (UncheckedIOException diskFailed) {
      throw diskFailed;
    } catch (RuntimeException failure) {
      // As in EventLoop.submitReadOnly, a question that meets a bug must not stop one node after
      // another.
      reply.completeExceptionally(failure);
    }
  }
}
