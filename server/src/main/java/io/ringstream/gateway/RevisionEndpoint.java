package io.ringstream.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Revision;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.RevisionHeaders;
import io.ringstream.gateway.request.Route;
import io.ringstream.service.ClusterApi;
import java.util.concurrent.CompletableFuture;

/**
 * Serves the GET of one subject, with its revision. It reads the revision first, so a change that
 * the content does not show is always after that revision.
 */
record RevisionEndpoint(ClusterApi cluster, Route.Endpoint content) implements Route.Endpoint {
  @Override
  public CompletableFuture<?> serve(AdmittedRequest call) {
    boolean isRevisionOnly = call.query().isOn(Revision.ONLY_PARAMETER, "true", "false");
    return cluster
        .revision(call.subject())
        .thenCompose(
            number -> {
              var revision = new Revision(RevisionHeaders.etag(number));
              call.replyWith(revision);
              return isRevisionOnly
                  ? completedFuture(revision)
                  : content.serve(call).thenApply(Object.class::cast);
            });
  }
}
