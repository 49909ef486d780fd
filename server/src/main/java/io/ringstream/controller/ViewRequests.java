package io.ringstream.controller;

import io.ringstream.controller.protocol.ViewMessages.CreateView;
import io.ringstream.controller.protocol.ViewMessages.DeleteView;
import io.ringstream.controller.protocol.ViewMessages.ListViews;
import io.ringstream.controller.protocol.ViewMessages.RefreshView;
import io.ringstream.controller.protocol.ViewMessages.ReportFailedRefresh;
import io.ringstream.controller.state.AuditEntryBuilder;
import io.ringstream.controller.view.ViewUpdater;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.service.Author;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Passes the requests about views to the active controller. */
record ViewRequests(Supplier<ActiveController> controller) {
  private static final Author CLUSTER = Author.cluster(AuditEntryBuilder.CLUSTER);

  void serve(LoopRpc endpoint) {
    endpoint.serve(ListViews.class, _ -> controller.get().views(CLUSTER, _ -> {}));
    endpoint.serve(
        CreateView.class,
        ask -> controller.get().views(ask.author(), next -> ViewUpdater.create(next, ask)));
    endpoint.serve(
        DeleteView.class,
        ask ->
            controller
                .get()
                .views(ask.author(), next -> ViewUpdater.delete(next, ask.id(), ask.author())));
    endpoint.serve(RefreshView.class, this::refresh);
    endpoint.serve(
        ReportFailedRefresh.class,
        ask -> controller.get().decide(CLUSTER, next -> ViewUpdater.noteFailedRefresh(next, ask)));
  }

  private CompletableFuture<RpcRequest.Done> refresh(RefreshView ask) {
    ActiveController active = controller.get();
    return active.decide(
        CLUSTER,
        next -> {
          long presentMillis = active.timeGuard().requireSure(next, ask.selection().nowMillis());
          ViewUpdater.putBack(next, ask, presentMillis);
          ViewUpdater.refresh(next, ask);
        });
  }
}
