package io.ringstream.query.base;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.directory.DirectoryServer;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.Rpc;

/** Answers {@link BaseRequest}s from this node's replicas of the directory. */
public record BaseReadService(Rpc peers, EventLoop loop, DirectoryServer directory) {
  public void start() {
    serve(BaseRequest.ListBaseMembers.class);
    serve(BaseRequest.ListBaseGroups.class);
    serve(BaseRequest.FindHooks.class);
    serve(BaseRequest.WalkCore.class);
  }

  private <R, Q extends BaseRequest<R>> void serve(Class<Q> type) {
    peers.serve(
        type,
        request ->
            loop.submitReadOnly(
                () -> completedFuture(directory.readFile(request.file(), request::readFrom))));
  }
}
