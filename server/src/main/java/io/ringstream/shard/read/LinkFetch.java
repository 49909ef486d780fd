package io.ringstream.shard.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Link;
import io.ringstream.model.HeapSize;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.protocol.ShardMessages.Fetch;
import io.ringstream.shard.protocol.ShardMessages.Fetched;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Serves one {@link Fetch}. Each link may cost a whole chunk, so it takes turns with the loop's
 * other work, and replies with the first links if all would take long. It reads at least one.
 */
final class LinkFetch {
  private static final long TURN_MILLIS = 10;
  private static final long REPLY_MILLIS = 500;

  private final EventLoop loop;
  private final LinkStore store;
  private final ReadFilter rules;
  private final Fetch request;
  private final long replyAtMillis;
  private final List<Link> links = new ArrayList<>();
  private long bytes;

  LinkFetch(EventLoop loop, LinkStore store, ReadFilter rules, Fetch request) {
    this.loop = loop;
    this.store = store;
    this.rules = rules;
    this.request = request;
    this.replyAtMillis = loop.nowMillis() + REPLY_MILLIS;
  }

  /** No chunk is kept between turns, since many requests may wait for theirs. */
  CompletableFuture<Fetched> run() {
    long turnEndMillis = loop.nowMillis() + TURN_MILLIS;
    ReadFilter.Filtered filtered = null;
    while (links.size() < request.positions().length) {
      long position = request.positions()[links.size()];
      if (filtered == null || position >= filtered.end()) {
        if (filtered != null && loop.nowMillis() >= turnEndMillis) {
          return loop.nowMillis() >= replyAtMillis
              ? completedFuture(new Fetched(links))
              : loop.submitReadOnly(this::run);
        }
        filtered = readFrom(position);
      }
      int row = Arrays.binarySearch(filtered.positions(), position);
      if (row < 0) {
        throw purged();
      }
      Link link = filtered.chunk().link(row);
      links.add(
          request.whole() ? link : new Link(link.src(), link.dst(), link.time(), "", List.of()));
      bytes += HeapSize.of(links.getLast());
      if (bytes >= request.maxBytes()) {
        break;
      }
    }
    return completedFuture(new Fetched(links));
  }

  /** Jobs that are not yet purged run only up to the last link that is wanted from the chunk. */
  private ReadFilter.Filtered readFrom(long position) {
    StoredChunk stored =
        ShardReadService.read(store, new PositionRange(position, position + 1), 1).getFirst();
    if (stored.links() == 0) {
      throw purged();
    }
    long last = request.positions()[ReadFilter.rowsBefore(request.positions(), stored.to()) - 1];
    return rules.applyFilterForOneTurn(stored, new PositionRange(position, last + 1), List.of());
  }

  private static RpcException purged() {
    return RpcException.declined("a later cut has purged that link");
  }
}
