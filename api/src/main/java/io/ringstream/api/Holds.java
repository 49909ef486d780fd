package io.ringstream.api;

import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * The holds that are in force. Every cut spares the links that one of them is true of.
 *
 * @param holds by id
 * @param cancelled in the reply to setting a hold, the ids of the cuts that this cancelled
 */
public record Holds(Map<String, Hold> holds, List<String> cancelled) {
  /** {@code keep} is a CEL expression; {@code now} in it is the time of each cut. */
  public record Hold(String keep, String setBy, Instant setAt) {}
}
