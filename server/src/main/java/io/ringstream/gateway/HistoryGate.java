package io.ringstream.gateway;

import io.ringstream.api.Status;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.Route;
import io.ringstream.gateway.request.RoutePermission;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.SeenHistory;

/** Serves a request only if the cluster has all that its client has seen. */
record HistoryGate(ClusterApi cluster) {
  /** The status is always served, because it says what has happened. */
  SeenHistory of(AdmittedRequest call) {
    String mark = call.header(Status.SEEN_HEADER);
    Route route = call.route();
    return mark == null
            || route.permission() == RoutePermission.OPEN
            || route.path().equals("/v1/status")
        ? SeenHistory.UNSTATED
        : cluster.seenHistory(mark, call.caller(), route.isChange());
  }
}
