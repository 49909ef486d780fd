package io.ringstream.gateway.endpoints;

import io.ringstream.api.AuditEntry;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.Route;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.service.ClusterApi;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves the audit log, a page at a time. */
public record AuditEndpoint(ClusterApi cluster) implements Route.Endpoint {
  private static final int PAGE_ENTRIES = 500;

  record Page(List<AuditEntry> entries) {}

  @Override
  public CompletableFuture<Page> serve(AdmittedRequest call) {
    String digits = call.query().optional("after");
    long after =
        digits == null ? 0 : StrictDecoding.whole("after", digits, 0, StrictDecoding.MAX_WHOLE);
    return cluster.audit(after, PAGE_ENTRIES).thenApply(Page::new);
  }
}
