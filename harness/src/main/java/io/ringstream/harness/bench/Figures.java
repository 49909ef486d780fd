package io.ringstream.harness.bench;

import io.ringstream.api.Json;
import java.io.IOException;
import java.util.Map;

/** How the benchmarks round and print what they have measured. */
final class Figures {
  private Figures() {}

  /** To two decimals. */
  static double ratio(long amount, long per) {
    return Math.round(100.0 * amount / Math.max(1, per)) / 100.0;
  }

  /** As one line of JSON. */
  static void print(Map<String, Object> figures) throws IOException {
    System.out.println(Json.MAPPER.writeValueAsString(figures));
  }
}
