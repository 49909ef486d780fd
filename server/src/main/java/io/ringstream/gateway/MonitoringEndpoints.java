package io.ringstream.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ringstream.api.Answer;
import io.ringstream.api.Code;
import io.ringstream.api.Job;
import io.ringstream.api.Preview;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.api.Status;
import io.ringstream.gateway.admission.AdmissionControl;
import io.ringstream.gateway.audit.QuestionLog;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.HttpReply;
import io.ringstream.gateway.request.Route;
import io.ringstream.platform.metrics.Counters;
import io.ringstream.platform.metrics.Metric;
import io.ringstream.platform.metrics.MetricsWriter;
import io.ringstream.service.ClusterApi;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Records the gateway's metrics, and serves the endpoints that monitoring systems poll. */
final class MonitoringEndpoints {
  private static final HttpReply YES = HttpReply.json(200, Map.of("ok", true));

  /** A scrape may wait for two lists in turn, and is needed most when the controller gives none. */
  private static final long MAX_WAIT_FOR_CUTS_MILLIS = 3_000;

  private final ClusterApi cluster;
  private final Counters counters;
  private final MetricsWriter scrape;
  private final BatchOutcomes batches;
  private final BatchPhases phases;
  private final @Nullable QuestionLog questions;

  MonitoringEndpoints(ClusterApi cluster, Counters counters, @Nullable QuestionLog questions) {
    this.questions = questions;
    this.cluster = cluster;
    this.counters = counters;
    this.scrape = new MetricsWriter(counters);
    this.batches = new BatchOutcomes(counters);
    this.phases = new BatchPhases(counters);
    // Prometheus cannot see the first rise of a counter that it has not seen at zero.
    counters.add(Metric.STALE_ANSWERS_TOTAL, 0);
    counters.add(Metric.LINKS_ACKNOWLEDGED_TOTAL, 0);
    counters.add(Metric.UNLOGGED_QUESTIONS_TOTAL, 0);
    for (Code code : Code.values()) {
      counters.add(Metric.REFUSALS_TOTAL, 0, code);
    }
  }

  /**
   * Replies if the request is a probe, and says whether it was. Probes bypass admission control,
   * since a node that is merely busy must not be taken for dead.
   */
  boolean probe(HttpServerRequest request, HttpExchange exchange) {
    if (request.decoderResult().isFailure()
        || !List.of(HttpMethod.GET, HttpMethod.HEAD).contains(request.method())) {
      return false;
    }
    switch (request.path()) {
      case "/healthz" -> exchange.replyAtOnce(YES);
      case "/readyz" -> exchange.replyAtOnce(readiness());
      case null, default -> {
        return false;
      }
    }
    return true;
  }

  CompletableFuture<HttpReply> metrics() {
    CompletableFuture<Optional<List<Job>>> cuts =
        completedFuture(cluster)
            .thenCompose(it -> it.jobs().list(Job.Kind.CUT))
            .handle((all, _) -> Optional.ofNullable(all))
            .completeOnTimeout(Optional.empty(), MAX_WAIT_FOR_CUTS_MILLIS, MILLISECONDS);
    // Writing the page must not hold up the event loop that delivered the status.
    return cluster.status().thenCombineAsync(cuts, this::page);
  }

  void served(String token, Route route, Object value, Duration took) {
    String name = route.method() + " " + route.path();
    counters.add(Metric.REQUESTS_TOTAL, 1, name);
    if (route.cost() == AdmissionControl.Cost.BATCH && !(value instanceof Preview)) {
      batches.saved(token);
      counters.observe(Metric.ACKNOWLEDGEMENT_SECONDS, took);
    } else if (value instanceof Answer) {
      counters.observe(Metric.QUESTION_SECONDS, took, name);
    }
    if (value instanceof Receipt receipt) {
      acknowledged(receipt);
    } else if (value instanceof Answer answer && answer.stale()) {
      counters.add(Metric.STALE_ANSWERS_TOTAL, 1);
    }
  }

  /** The result says whether the answer may be sent. */
  CompletableFuture<Boolean> asked(
      @Nullable AdmittedRequest question, HttpReply reply, @Nullable Long watermark) {
    return questions == null || question == null
        ? completedFuture(true)
        : questions.add(question, reply, watermark);
  }

  BatchPhases phases() {
    return phases;
  }

  void acknowledged(Receipt receipt) {
    counters.add(Metric.LINKS_ACKNOWLEDGED_TOTAL, receipt.links());
    receipt
        .skipped()
        .forEach((why, records) -> counters.add(Metric.RECORDS_SKIPPED_TOTAL, records, why));
  }

  CompletableFuture<?> forbidden(String token, Route route) {
    return cluster.auditForbidden(token, route.method() + " " + route.path());
  }

  /** Only the authenticator learns the name of a token whose role is refused. */
  CompletableFuture<?> forbiddenByRole(String token, Route route) {
    if (route.cost() == AdmissionControl.Cost.BATCH) {
      batches.refused(token, Code.FORBIDDEN);
    }
    return forbidden(token, route);
  }

  void refusedBatch(String token, Code code) {
    boolean wasForItsRole = code == Code.FORBIDDEN && token.equals(BatchOutcomes.UNKNOWN_TOKEN);
    if (!wasForItsRole) {
      batches.refused(token, code);
    }
  }

  void refused(Code code) {
    counters.add(Metric.REFUSALS_TOTAL, 1, code);
  }

  /** Tells the client, in the reply to come, if it would be better served by another node. */
  void warnIfSlow(HttpServerRequest request) {
    if (cluster.isSlow() || cluster.isSpared()) {
      request.response().putHeader(Status.SLOW_HEADER, "true");
    }
  }

  private HttpReply readiness() {
    if (questions != null && questions.isBlocked()) {
      return HttpReply.problem(
          Refusal.unavailable("This node cannot write its question log: check that disk."));
    }
    if (cluster.isSlow()) {
      return HttpReply.problem(
          Refusal.unavailable("This node is slow or stopping, so use another: see its status."));
    }
    return cluster.isReady()
        ? YES
        : HttpReply.problem(Refusal.unavailable("This node is not ready: see its status."));
  }

  private HttpReply page(Status status, Optional<List<Job>> cuts) {
    String text = scrape.of(status, cuts, System.nanoTime() / 1e9);
    return new HttpReply(
        200, Map.of("content-type", MetricsWriter.MEDIA_TYPE), text.getBytes(UTF_8));
  }
}
