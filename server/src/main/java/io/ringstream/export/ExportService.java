package io.ringstream.export;

import io.ringstream.api.Code;
import io.ringstream.api.GraphExport;
import io.ringstream.api.NewLinks;
import io.ringstream.api.Refusal;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ExportMessages.DeleteExport;
import io.ringstream.controller.protocol.ExportMessages.ExportList;
import io.ringstream.controller.protocol.ExportMessages.ListExports;
import io.ringstream.controller.protocol.ExportMessages.StartExport;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.StoredExport;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.service.Author;
import io.ringstream.service.Exports;
import io.ringstream.service.ReplyMemory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Passes users' requests about exports on to the controller. Any thread may call. */
public record ExportService(ControllerClient controller, MetadataCache metadataCache, LinkFeed feed)
    implements Exports {
  @Override
  public CompletableFuture<GraphExport.Listing> start(
      String id, String to, @Nullable String view, GraphExport.Format format, Author author) {
    return listAfter(new StartExport(id, to, view, format, author));
  }

  @Override
  public CompletableFuture<GraphExport.Listing> list() {
    return controller.featureLevel() < FeatureLevels.THIRD
        ? CompletableFuture.completedFuture(new GraphExport.Listing(List.of()))
        : listAfter(new ListExports());
  }

  @Override
  public CompletableFuture<GraphExport.Listing> delete(String id, Author author) {
    return listAfter(new DeleteExport(id, author));
  }

  @Override
  public CompletableFuture<NewLinks> linksAfter(
      @Nullable String view, String cursor, int limit, String token, ReplyMemory memory) {
    return feed.page(view, cursor, limit, token, memory);
  }

  private CompletableFuture<GraphExport.Listing> listAfter(RpcRequest<ExportList> request) {
    if (controller.featureLevel() < FeatureLevels.THIRD) {
      throw new Refusal(Code.CONFLICT, "Run \"ringstream upgrade finalize\" first.");
    }
    return controller
        .call(request, ExportContext.TIMEOUT_MILLIS)
        .thenApply(
            reply -> new GraphExport.Listing(reply.all().stream().map(this::describe).toList()));
  }

  private GraphExport describe(StoredExport export) {
    GraphExport.State state =
        switch (export.phase()) {
          case ORDERED, WAITING, BUILDING, WRITTEN -> GraphExport.State.RUNNING;
          case DONE -> GraphExport.State.DONE;
          case FAILED -> GraphExport.State.FAILED;
        };
    StoredExport.Attempt done = state == GraphExport.State.DONE ? export.begun() : null;
    return new GraphExport(
        export.id(),
        export.to(),
        export.view(),
        export.format(),
        state,
        export.by(),
        done == null ? null : done.start().exportedAt(),
        done == null ? null : done.entities(),
        done == null ? null : done.start().text(metadataCache.metadata().key()),
        export.problem());
  }
}
