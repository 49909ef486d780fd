package io.ringstream.api;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The holds that are in force. Every cut spares the links that one of them is true of.
 *
 * @param holds by id
 * @param cancelled in the reply to setting a hold, the ids of the cuts that this cancelled
 */
public record Holds(Map<String, Hold> holds, List<String> cancelled) {
  /**
   * One hold.
   *
   * @param keep a CEL expression; {@code now} in it is the time of each cut
   * @param warning says which further links it keeps until it is set again, because names have
   *     changed; null if there are none
   */
  public record Hold(String keep, String setBy, Instant setAt, @Nullable String warning) {
    public Hold(String keep, String setBy, Instant setAt) {
      this(keep, setBy, setAt, null);
    }
  }

  /** The warnings of all holds. */
  public List<String> warnings() {
    return holds.values().stream().flatMap(hold -> Stream.ofNullable(hold.warning())).toList();
  }
}
