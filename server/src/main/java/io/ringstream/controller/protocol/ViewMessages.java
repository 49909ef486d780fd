package io.ringstream.controller.protocol;

import io.ringstream.api.View;
import io.ringstream.controller.protocol.ControllerMessages.Change;
import io.ringstream.metadata.ViewSelection;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.service.Author;

/** The requests about views that the active controller serves. Each is idempotent. */
public final class ViewMessages {
  private ViewMessages() {}

  public record CreateView(
      String id, View.Definition definition, ViewSelection selection, Author author)
      implements Change<View.Listing> {}

  public record DeleteView(String id, Author author) implements Change<View.Listing> {}

  /** A linearizable read. */
  public record ListViews() implements RpcRequest<View.Listing> {}

  /**
   * Brings a view's predicate, compiled for a later time. It is ignored unless a refresh is due.
   */
  public record RefreshView(String id, String where, ViewSelection selection)
      implements RpcRequest<RpcRequest.Done> {}

  /** Says why a view stays at that value of {@code now}. */
  public record ReportFailedRefresh(String id, long nowMillis, String reason)
      implements RpcRequest<RpcRequest.Done> {}
}
