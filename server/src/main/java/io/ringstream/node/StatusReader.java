package io.ringstream.node;

import io.ringstream.api.Status;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.GetStatus;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.SharedRead;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the status for this node's clients. They share one read at a time, because a pile of reads
 * would hold up the controller's rounds. Any thread may call.
 */
final class StatusReader {
  private static final long READ_MILLIS = 2_000;

  /** An asker may have to wait for an earlier read too, and must still get a reply in time. */
  private static final long MAX_WAIT_MILLIS = 3_000;

  private final EventLoop loop;
  private final ControllerClient controller;
  private final GetStatus request;
  private final SharedRead<Status> read;

  StatusReader(EventLoop loop, ControllerClient controller, GetStatus request) {
    this.loop = loop;
    this.controller = controller;
    this.request = request;
    this.read = new SharedRead<>(loop, () -> controller.call(request, READ_MILLIS));
  }

  CompletableFuture<Status> read() {
    var status = new CompletableFuture<Status>();
    Futures.relay(read.get(), status);
    loop.after(
        MAX_WAIT_MILLIS, () -> status.completeExceptionally(RpcException.unknown("no reply")));
    return status.exceptionally(_ -> withoutController());
  }

  private Status withoutController() {
    return new Status(
        false,
        false,
        request.node(),
        null,
        0,
        0,
        0,
        false,
        controller.unreachableWarnings(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of());
  }
}
