package io.ringstream.gateway.endpoints;

import io.ringstream.api.Roll;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.service.ClusterApi;
import java.util.concurrent.CompletableFuture;

/** Serves the HTTP endpoints that change the membership. */
public record MembershipEndpoints(ClusterApi cluster) {
  private static final int MAX_ID = 999_999_999;

  public CompletableFuture<Roll> set(AdmittedRequest call) {
    return switch (call.json().only("state").text("state")) {
      case "working" -> cluster.nodes().admit(id(call), call.author());
      case "draining" -> cluster.nodes().drain(id(call), call.author());
      default -> throw StrictDecoding.invalid("state", "must be working or draining");
    };
  }

  public CompletableFuture<Roll> remove(AdmittedRequest call) {
    return cluster.nodes().remove(id(call), call.author());
  }

  private static int id(AdmittedRequest call) {
    return (int) StrictDecoding.whole("id", call.id(), 0, MAX_ID);
  }
}
