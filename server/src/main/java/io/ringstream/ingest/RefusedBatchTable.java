package io.ringstream.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.service.ClusterApi;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Remembers when each refused batch was first tried. A client may send its retry to any node, so
 * the gateways tell each other of their refusals. The table only decides who goes first, and may
 * lose entries. Any thread may call.
 */
public final class RefusedBatchTable implements ClusterApi.RefusedBatches {
  /** Shippers pause for up to a minute between two tries. */
  static final Duration KEPT = Duration.ofSeconds(90);

  static final long SHARE_AFTER_MILLIS = 500;

  /**
   * A large cluster shares less often, so that no node sends over 20 of these messages a second.
   */
  private static final long SHARE_MILLIS_PER_NODE = 50;

  /** About 6 MB, and more than one for each of 40,000 sensors. */
  private static final int MAX_BATCHES = 1 << 16;

  private static final int MAX_BATCHES_PER_MESSAGE = 8_192;
  private static final long CALL_MILLIS = 2_000;

  private final LoopRpc endpoint;
  private final Supplier<Collection<Integer>> nodes;
  private final Map<Long, Long> firstTryMillis;
  private final Set<Long> unshared = new LinkedHashSet<>();

  /** For each batch, how long it has waited, or 0 if it has been saved. */
  public record ShareRefusals(long[] batches, long[] waitedMillis)
      implements RpcRequest<RpcRequest.Done> {}

  public RefusedBatchTable(LoopRpc endpoint, Supplier<Collection<Integer>> nodes) {
    this.endpoint = endpoint;
    this.nodes = nodes;
    this.firstTryMillis =
        CacheBuilder.newBuilder()
            .maximumSize(MAX_BATCHES)
            .expireAfterWrite(KEPT)
            .ticker(
                new Ticker() {
                  @Override
                  public long read() {
                    return MILLISECONDS.toNanos(endpoint.loop().nowMillis());
                  }
                })
            .<Long, Long>build()
            .asMap();
    endpoint.answer(ShareRefusals.class, this::learn);
  }

  @Override
  public long waitedMillis(long batch) {
    Long since = firstTryMillis.get(batch);
    return since == null ? 0 : Math.max(1, endpoint.loop().nowMillis() - since);
  }

  @Override
  public void refused(long batch, long waitedMillis) {
    note(batch, Math.max(1, waitedMillis));
    shareLater(batch);
  }

  @Override
  public void saved(long batch) {
    if (firstTryMillis.remove(batch) != null) {
      shareLater(batch);
    }
  }

  private void note(long batch, long waitedMillis) {
    if (waitedMillis == 0) {
      firstTryMillis.remove(batch);
    } else {
      firstTryMillis.merge(batch, endpoint.loop().nowMillis() - waitedMillis, Math::min);
    }
  }

  private synchronized void shareLater(long batch) {
    if (unshared.isEmpty()) {
      long millis = Math.max(SHARE_AFTER_MILLIS, SHARE_MILLIS_PER_NODE * nodes.get().size());
      endpoint.loop().after(millis, this::share);
    }
    if (unshared.size() < MAX_BATCHES_PER_MESSAGE) {
      unshared.add(batch);
    }
  }

  private synchronized ShareRefusals takeUnshared() {
    long[] batches = unshared.stream().mapToLong(Long::longValue).toArray();
    unshared.clear();
    return new ShareRefusals(batches, LongStream.of(batches).map(this::waitedMillis).toArray());
  }

  private void share() {
    ShareRefusals news = takeUnshared();
    for (int node : nodes.get()) {
      if (node != endpoint.self()) {
        endpoint.peers().call(node, news, CALL_MILLIS);
      }
    }
  }

  private RpcRequest.Done learn(ShareRefusals news) {
    for (int i = 0; i < news.batches().length; i++) {
      note(news.batches()[i], news.waitedMillis()[i]);
    }
    return RpcRequest.Done.DONE;
  }
}
