package io.ringstream.gateway.endpoints;

import io.ringstream.api.Restore;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.JsonBody;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.service.ClusterApi;
import java.util.concurrent.CompletableFuture;

/** Serves the HTTP endpoints of a restore from a store. */
public record RestoreEndpoints(ClusterApi cluster) {
  private static final int MAX_ID_BYTES = 300;

  public CompletableFuture<Restore> start(AdmittedRequest call) {
    JsonBody body = call.json().only("from", "backup", "with_tokens", "without_webhooks", "resume");
    var options =
        new Restore.Options(
            body.text("from"),
            body.has("backup")
                ? StrictDecoding.name("backup", body.text("backup"), 1, MAX_ID_BYTES)
                : null,
            body.isOn("with_tokens"),
            body.isOn("without_webhooks"),
            body.isOn("resume"));
    return cluster.restores().start(options, call.author());
  }
}
