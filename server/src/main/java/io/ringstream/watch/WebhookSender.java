package io.ringstream.watch;

import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Makes outgoing HTTP requests. It never blocks its caller, and never follows a redirect. */
public interface WebhookSender {
  /** Completes with the reply's status within a bounded time, or fails with the reason. */
  CompletableFuture<Integer> post(String url, Map<String, String> headers, byte[] body);
}
