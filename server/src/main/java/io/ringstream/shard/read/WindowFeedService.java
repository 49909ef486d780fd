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
    return (read.live() ? workers : scan)
        .submit(() -> completedFuture(reader.apply(read)))
        .thenCompose(
            slice ->
                feed.submit(() -> homes.feed(round, slice.bundle(), request.route()))
                    .thenApply(
                        outcome ->
                            new WindowResponse(
                                slice.reached(), slice.links(), slice.counts(), outcome)));
  }
}
