package io.ringstream.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A cut, a tagging, a mute or the lifting of a mute, and how far it has got.
 *
 * @param predicate the CEL expression; {@code now} in it is {@code orderedAt}
 * @param tag what a tagging adds
 * @param maxDropped a cut that would drop more links than this fails
 * @param watermark where it took effect, once done
 * @param dropped the links that a cut removed, once done
 * @param held the links that a cut spared only because of a hold, once done
 * @param matched the links in the scope of a tagging or a mute that it was true of, once done
 * @param kept about how many links were left, counted a moment before it took effect
 * @param progress the share of the stored links gone through, while running
 * @param reason why it failed
 */
public record Job(
    Kind kind,
    String id,
    State state,
    String predicate,
    @Nullable String tag,
    @Nullable Long maxDropped,
    String orderedBy,
    Instant orderedAt,
    long scope,
    @Nullable Long watermark,
    @Nullable Long dropped,
    @Nullable Long held,
    @Nullable Long matched,
    @Nullable Long kept,
    boolean purged,
    @Nullable Double progress,
    @Nullable Long secondsLeft,
    @Nullable String reason) {

  public enum Kind {
    CUT,
    TAGGING,
    MUTE,
    UNMUTE
  }

  public enum State {
    QUEUED,
    RUNNING,
    DONE,
    CANCELLED,
    FAILED
  }
}
