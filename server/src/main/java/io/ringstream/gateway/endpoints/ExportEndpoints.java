package io.ringstream.gateway.endpoints;

import io.ringstream.api.GraphExport;
import io.ringstream.api.NewLinks;
import io.ringstream.api.Refusal;
import io.ringstream.backup.store.BackupLocation;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.JsonBody;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.service.ClusterApi;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves the HTTP endpoints for exports of all groups, and for the links that follow them. */
public record ExportEndpoints(ClusterApi cluster) {
  public CompletableFuture<GraphExport> start(AdmittedRequest call) {
    JsonBody body = call.json().only("to", ViewEndpoints.PARAMETER, "format");
    String id = call.id();
    String view =
        viewId(body.has(ViewEndpoints.PARAMETER) ? body.text(ViewEndpoints.PARAMETER) : null);
    GraphExport.Format format =
        switch (body.has("format") ? body.text("format") : "parquet") {
          case "parquet" -> GraphExport.Format.PARQUET;
          case "csv" -> GraphExport.Format.CSV;
          default -> throw StrictDecoding.invalid("format", "must be parquet or csv");
        };
    return cluster
        .exports()
        .start(id, BackupLocation.parse(body.text("to")).url(), view, format, call.author())
        .thenApply(all -> pick(all, id));
  }

  public CompletableFuture<GraphExport> find(AdmittedRequest call) {
    String id = call.id();
    return cluster.exports().list().thenApply(all -> pick(all, id));
  }

  public CompletableFuture<GraphExport.Listing> delete(AdmittedRequest call) {
    return cluster.exports().delete(call.id(), call.author());
  }

  public CompletableFuture<NewLinks> links(AdmittedRequest call) {
    String cursor = call.query().cursor();
    if (cursor == null) {
      throw StrictDecoding.invalid(
          "cursor", "is needed: take an export's, or the last page's next");
    }
    return cluster
        .exports()
        .linksAfter(
            viewId(call.query().optional(ViewEndpoints.PARAMETER)),
            cursor,
            call.query().limit(NewLinks.USUAL_LIMIT, NewLinks.MAX_LIMIT),
            call.caller(),
            call.replyMemory());
  }

  private static @Nullable String viewId(@Nullable String text) {
    return text == null ? null : AdmittedRequest.requireId(ViewEndpoints.PARAMETER, text);
  }

  private static GraphExport pick(GraphExport.Listing all, String id) {
    return all.exports().stream()
        .filter(export -> export.id().equals(id))
        .findFirst()
        .orElseThrow(() -> Refusal.notFound("export " + id));
  }
}
