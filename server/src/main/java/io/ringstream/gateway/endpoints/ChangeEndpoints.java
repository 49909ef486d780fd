package io.ringstream.gateway.endpoints;

import io.ringstream.api.Changes;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.service.ClusterApi;
import java.util.concurrent.CompletableFuture;

/** Serves the HTTP endpoint for the changes to groups. */
public record ChangeEndpoints(ClusterApi cluster) {
  public CompletableFuture<Changes> steps(AdmittedRequest call) {
    String view = call.query().optional(ViewEndpoints.PARAMETER);
    return cluster
        .changes()
        .read(
            view == null ? null : AdmittedRequest.requireId(ViewEndpoints.PARAMETER, view),
            number(call, "after", 0),
            number(call, "min_size", 1),
            call.query().limit(Changes.USUAL_LIMIT, Changes.MAX_LIMIT),
            call.replyMemory());
  }

  private static long number(AdmittedRequest call, String name, long least) {
    String text = call.query().optional(name);
    return text == null ? least : StrictDecoding.whole(name, text, least, StrictDecoding.MAX_WHOLE);
  }
}
