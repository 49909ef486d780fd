package io.ringstream.gateway.endpoints;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Restore;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.JsonBody;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.service.ClusterApi;
import java.util.concurrent.CompletableFuture;

/** Serves the HTTP endpoints that start a restore, and take it through its steps. */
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

  public CompletableFuture<Restore> report(AdmittedRequest call) {
    JsonBody body = call.json().only("backup", "links", "step", "complete", "without_webhooks");
    Restore.Step step =
        switch (body.text("step")) {
          case "preparing" -> Restore.Step.PREPARING;
          case "links" -> Restore.Step.LINKS;
          case "forest" -> Restore.Step.FOREST;
          case "finished" -> Restore.Step.FINISHED;
          default ->
              throw new Refusal(
                  Code.INVALID_REQUEST, "The step must be preparing, links, forest or finished.");
        };
    var report =
        new Restore.Report(
            StrictDecoding.name("backup", body.text("backup"), 1, MAX_ID_BYTES),
            body.whole("links", 0, StrictDecoding.MAX_WHOLE),
            step,
            body.isOn("complete"),
            body.isOn("without_webhooks"));
    return cluster.restores().report(report, call.author());
  }
}
