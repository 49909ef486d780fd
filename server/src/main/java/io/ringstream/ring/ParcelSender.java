package io.ringstream.ring;

import io.ringstream.control.ControlMessages.Broken;
import io.ringstream.net.Request;
import io.ringstream.plan.LayoutId;

/**
 * Sends messages round one layout's ring. Nothing is sent twice: if a message may have been lost,
 * control makes a new layout, which starts from the last checkpoint. A receiver acknowledges a
 * message when it arrives, so a stage that is slow or still loading never looks like a failure.
 */
final class ParcelSender {
  private static final long TIMEOUT_MILLIS = 20_000;

  private final Site site;
  private final LayoutId layout;
  private boolean failed;
  private boolean closed;

  ParcelSender(Site site, LayoutId layout) {
    this.site = site;
    this.layout = layout;
  }

  void send(int node, Request<Request.Done> message) {
    site.endpoint()
        .peers()
        .call(node, message, TIMEOUT_MILLIS)
        .exceptionally(
            _ -> {
              site.loop().execute(() -> reportFailure(node));
              return Request.Done.DONE;
            });
  }

  void reportFailure(int suspect) {
    if (!failed) {
      failed = true;
      site.insist(new Broken(layout, suspect), () -> !closed, _ -> {});
    }
  }

  void close() {
    closed = true;
  }
}
