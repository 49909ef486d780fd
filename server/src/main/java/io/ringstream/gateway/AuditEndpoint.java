package io.ringstream.gateway;

import io.ringstream.api.AuditEntry;
import io.ringstream.service.Cluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves the audit log, a page at a time. */
record AuditEndpoint(Cluster cluster) implements Route.Endpoint {
  private static final int PAGE_ENTRIES = 500;

  record Page(List<AuditEntry> entries) {}

  @Override
  public CompletableFuture<Page> serve(Call call) {
    String digits = call.query().optional("after");
    long after = digits == null ? 0 : Strict.whole("after", digits, 0, Strict.MAX_WHOLE);
    return cluster.audit(after, PAGE_ENTRIES).thenApply(Page::new);
  }
}
