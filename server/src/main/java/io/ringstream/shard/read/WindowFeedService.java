package io.ringstream.shard.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.home.WindowFeeder;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.shard.protocol.ShardMessages.Feed;
import io.ringstream.shard.protocol.ShardMessages.FeedWindow;
import io.ringstream.shard.protocol.ShardMessages.WindowResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Serves a head's request for a window: it reads one slice of a shard, and takes it to the homes.
 */
record WindowFeedService(
    EventLoop feed,
    EventLoop workers,
    EventLoop scan,
    Function<Feed, FeedSlice> reader,
    WindowFeeder homes) {
  private static final long RETRY_MILLIS = 5;
  private static final int MAX_RETRIES = 20;

  /** Any thread may call. */
  CompletableFuture<WindowResponse> feed(FeedWindow request) {
    Feed read = request.read();
    var round =
        new WindowFeeder.Context(
            read.ringEpoch(),
            request.era(),
            request.watermark(),
            read.retired(),
            request.attempt());
    return read(read, request.route() == null ? 0 : MAX_RETRIES)
        .thenCompose(
            slice ->
                feed.submit(() -> homes.feed(round, slice.bundle(), request.route()))
                    .thenApply(
                        outcome ->
                            new WindowResponse(
                                slice.reached(), slice.links(), slice.counts(), outcome)));
  }

  /**
   * A follower learns of a commit only with the next entry. If it declined a window that has a
   * route, every stop on that route would wait in vain for its letters, which takes far longer.
   */
  private CompletableFuture<FeedSlice> read(Feed read, int retries) {
    EventLoop loop = read.live() ? workers : scan;
    return loop.submit(() -> completedFuture(reader.apply(read)))
        .exceptionallyCompose(
            failure ->
                retries > 0 && RowFeedService.isDeclined(failure)
                    ? loop.pause(RETRY_MILLIS).thenCompose(_ -> read(read, retries - 1))
                    : CompletableFuture.failedFuture(failure));
  }
}
