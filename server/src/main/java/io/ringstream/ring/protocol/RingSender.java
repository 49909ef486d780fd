package io.ringstream.ring.protocol;

import io.ringstream.controller.protocol.ControllerMessages.ReportRingFailure;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;

/**
 * Sends the messages of one ring epoch. Nothing is sent twice: if a message may have been lost, the
 * controller makes a new ring epoch, which starts from the last checkpoint. A receiver acknowledges
 * a message when it arrives, so a stage that is slow or still loading never looks like a failure.
 */
public final class RingSender {
  private static final long TIMEOUT_MILLIS = 20_000;

  private final RingContext context;
  private final RingEpochId ringEpoch;
  private boolean failed;
  private boolean closed;

  public RingSender(RingContext context, RingEpochId ringEpoch) {
    this.context = context;
    this.ringEpoch = ringEpoch;
  }

  public void send(int node, RpcRequest<RpcRequest.Done> message) {
    long sentMillis = context.loop().nowMillis();
    context
        .endpoint()
        .peers()
        .call(node, message, TIMEOUT_MILLIS)
        .exceptionally(
            _ -> {
              // A connection that falls silent fails its calls much sooner.
              boolean wasSlow = context.loop().nowMillis() - sentMillis >= TIMEOUT_MILLIS;
              int slowSender = wasSlow ? context.endpoint().self() : RpcException.NOBODY;
              context.loop().execute(() -> report(node, slowSender));
              return RpcRequest.Done.DONE;
            });
  }

  public void reportFailure(int suspect) {
    report(suspect, RpcException.NOBODY);
  }

  private void report(int suspect, int slowSender) {
    if (!failed) {
      failed = true;
      context.retry(new ReportRingFailure(ringEpoch, suspect, slowSender), () -> !closed, _ -> {});
    }
  }

  public void close() {
    closed = true;
  }
}
