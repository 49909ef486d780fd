package io.ringstream.gateway;

import io.ringstream.api.Roll;
import io.ringstream.service.Cluster;
import java.util.concurrent.CompletableFuture;

/** Turns requests into changes of membership. */
record NodeEndpoints(Cluster cluster) {
  private static final int MAX_ID = 999_999_999;

  CompletableFuture<Roll> set(Call call) {
    return switch (call.json().only("state").text("state")) {
      case "working" -> cluster.nodes().admit(id(call), call.caller());
      case "draining" -> cluster.nodes().drain(id(call), call.caller());
      default -> throw Strict.invalid("state", "must be working or draining");
    };
  }

  CompletableFuture<Roll> remove(Call call) {
    return cluster.nodes().remove(id(call), call.caller());
  }

  private static int id(Call call) {
    return (int) Strict.whole("id", call.id(), 0, MAX_ID);
  }
}
