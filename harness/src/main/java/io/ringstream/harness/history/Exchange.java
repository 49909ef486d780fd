package io.ringstream.harness.history;

import io.ringstream.harness.http.Reply;

/** One request to one node. It was not sent before the first time, and was back by the second. */
public record Exchange(int node, long sentNanos, long receivedNanos, Reply reply) {

  public boolean succeeded() {
    return reply.isSuccess();
  }

  @Override
  public String toString() {
    String text = reply.toString();
    return "node " + node + " said " + (text.length() > 600 ? text.substring(0, 600) + "…" : text);
  }
}
