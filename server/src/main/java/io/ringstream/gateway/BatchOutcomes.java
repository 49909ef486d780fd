package io.ringstream.gateway;

import io.ringstream.api.Code;
import io.ringstream.platform.metrics.Counters;
import io.ringstream.platform.metrics.Metric;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Counts each token's batches by outcome, so that an alert can name a sender that saves none. */
final class BatchOutcomes {
  /** For a batch whose token is missing, wrong or not checked. No token can have this name. */
  static final String UNKNOWN_TOKEN = "(unknown)";

  /** Revoked tokens keep their counters until the node restarts, so these need a limit. */
  static final int MAX_TOKENS = 2_000;

  private static final String FURTHER_TOKENS = "(others)";

  private final Counters counters;
  private final Set<String> tokens = ConcurrentHashMap.newKeySet();

  BatchOutcomes(Counters counters) {
    this.counters = counters;
    counters.add(Metric.BATCHES_TOTAL, 0, label(UNKNOWN_TOKEN), Code.UNAUTHENTICATED);
  }

  void saved(String token) {
    counters.add(Metric.BATCHES_TOTAL, 1, label(token), "saved");
  }

  void refused(String token, Code code) {
    counters.add(Metric.BATCHES_TOTAL, 1, label(token), code);
  }

  private String label(String token) {
    if (tokens.size() < MAX_TOKENS) {
      tokens.add(token);
    }
    return tokens.contains(token) ? token : FURTHER_TOKENS;
  }
}
