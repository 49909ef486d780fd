package io.ringstream.admin.restore;

import io.ringstream.admin.backup.BlockingCalls;
import io.ringstream.api.Refusal;
import io.ringstream.platform.rpc.RpcException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps every node loading pages until all are saved. A node gets its next page when it has
 * finished one, so a slow node gets fewer. Only one thread may call.
 */
final class LinkRestore {
  /** A transfer can be damaged too, so one bad read does not condemn a backup. */
  private static final int TRIES_OF_A_BAD_PAGE = 3;

  private static final long REST_MILLIS = 1_000;
  private static final long WAIT_MILLIS = 200;

  private final PageQueue pages;
  private final Supplier<Set<Integer>> nodes;
  private final BiFunction<Integer, PageQueue.Page, CompletableFuture<?>> loader;
  private final LongSupplier clockMillis;
  private final List<Load> loads = new ArrayList<>();
  private final Semaphore replies = new Semaphore(0);
  private final Map<Integer, Long> restsUntilMillis = new HashMap<>();
  private final Map<Long, Integer> badReads = new HashMap<>();
  private @Nullable String trouble;

  private record Load(int node, PageQueue.Page page, CompletableFuture<?> reply) {}

  LinkRestore(
      PageQueue pages,
      Supplier<Set<Integer>> nodes,
      BiFunction<Integer, PageQueue.Page, CompletableFuture<?>> loader,
      LongSupplier clockMillis) {
    this.pages = pages;
    this.nodes = nodes;
    this.loader = loader;
    this.clockMillis = clockMillis;
  }

  /** Takes in the replies so far, and hands out more pages. Throws if one cannot be restored. */
  void advance() {
    Set<Integer> ready = nodes.get();
    loads.removeIf(load -> settle(load, ready));
    for (int turn = 0; turn < PageLoader.PAGES_AT_ONCE; turn++) {
      for (int node : ready) {
        if (loads.stream().filter(load -> load.node() == node).count() == turn
            && clockMillis.getAsLong() >= restsUntilMillis.getOrDefault(node, Long.MIN_VALUE)) {
          pages.take().ifPresent(page -> send(node, page));
        }
      }
    }
  }

  /** Returns after the next reply, or a moment. */
  void awaitReply() throws InterruptedException {
    if (!pages.isDone() && replies.tryAcquire(WAIT_MILLIS, TimeUnit.MILLISECONDS)) {
      replies.drainPermits();
    }
  }

  /** Why the last page failed, unless another has been saved since. */
  @Nullable String trouble() {
    return trouble;
  }

  private void send(int node, PageQueue.Page page) {
    CompletableFuture<?> reply = loader.apply(node, page);
    loads.add(new Load(node, page, reply));
    reply.whenComplete((_, _) -> replies.release());
  }

  /** A silent node's page goes to another. The shard saves it once, even if both send it. */
  private boolean settle(Load load, Set<Integer> ready) {
    if (!load.reply().isDone()) {
      boolean isSilent = !ready.contains(load.node());
      if (isSilent) {
        pages.giveBack(load.page());
      }
      return isSilent;
    }
    try {
      BlockingCalls.await(load.reply());
      pages.saved(load.page());
      trouble = null;
    } catch (Refusal | RpcException failure) {
      Refusal refusal = StoreCalls.asRefusal(failure);
      trouble = "Node " + load.node() + ": " + refusal.detail();
      if (!refusal.code().isTemporary()
          && badReads.merge(load.page().offset(), 1, Integer::sum) == TRIES_OF_A_BAD_PAGE) {
        throw new Refusal(refusal.code(), trouble);
      }
      restsUntilMillis.put(load.node(), clockMillis.getAsLong() + REST_MILLIS);
      pages.giveBack(load.page());
    }
    return true;
  }
}
