package io.ringstream.shard.read;

import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.protocol.ShardMessages.FeedRow;
import io.ringstream.shard.protocol.ShardMessages.FeedWindow;
import io.ringstream.shard.protocol.ShardMessages.RowResponse;
import io.ringstream.shard.protocol.ShardMessages.RowWindow;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;

/** Passes a head's requests for windows on to their nodes, and gathers the replies. */
public record RowFeedService(Rpc peers) {
  /** The first failure ends the wait, because other windows may be waiting for the lost one. */
  public CompletableFuture<RowResponse> feed(FeedRow request) {
    var response = new CompletableFuture<RowResponse>();
    var windows = new ArrayList<CompletableFuture<RowWindow>>();
    for (int i = 0; i < request.windows().size(); i++) {
      int node = request.nodes().get(i);
      windows.add(
          peers
              .call(node, request.windows().get(i), FeedWindow.TIMEOUT_MILLIS)
              .handle(
                  (reply, failure) -> {
                    if (failure != null && !isDeclined(failure)) {
                      response.complete(RowResponse.failedAt(node));
                    } else if (failure == null && reply.outcome().failed()) {
                      response.complete(RowResponse.failedAt(reply.outcome().lastHome()));
                    }
                    return new RowWindow(reply);
                  }));
    }
    Futures.all(windows)
        .thenAccept(all -> response.complete(new RowResponse(all, RpcException.NOBODY)));
    return response;
  }

  public static boolean isDeclined(Throwable failure) {
    return RpcException.cause(failure) instanceof RpcException refusal
        && refusal.kind() == RpcException.Kind.DECLINED;
  }
}
