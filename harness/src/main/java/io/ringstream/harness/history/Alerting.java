package io.ringstream.harness.history;

import io.ringstream.api.Watch;
import java.util.List;

/**
 * The part of a history that is about watches. No watch is changed or removed.
 *
 * @param isComplete the run ended in order, so the last reading should show every alert
 */
public record Alerting(List<Setting> settings, List<Reading> readings, boolean isComplete) {
  public static final Alerting NONE = new Alerting(List.of(), List.of(), false);

  /** One request that sets a watch, and its tries. A watch may be set again as it stands. */
  public record Setting(String id, Watch.Definition watch, List<Exchange> exchanges) {}

  /** One request for the alerts after a number. */
  public record Reading(long after, Exchange exchange) {}
}
