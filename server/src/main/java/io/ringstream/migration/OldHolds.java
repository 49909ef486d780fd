package io.ringstream.migration;

import io.ringstream.api.PredicateText;
import io.ringstream.api.Refusal;
import io.ringstream.metadata.StoredHold;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.compile.PredicateCompiler;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** A hold is stored as text. This keeps today's meaning of that text from releasing any link. */
public final class OldHolds {
  /** No difference between the two meanings depends on {@code now}. */
  private static final Instant ANY_TIME = Instant.parse("2026-01-01T00:00:00Z");

  private OldHolds() {}

  /** Those holds of 0.2.0, each of which also keeps what it kept under that release. */
  static Map<String, StoredHold> widened(Map<String, StoredHold> holds) {
    var widened = new TreeMap<>(holds);
    widened.replaceAll((_, hold) -> keptBefore(hold).map(hold::alsoKeeping).orElse(hold));
    return widened;
  }

  /** Whether a hold with that text may have kept other links under 0.2.0. */
  public static boolean mayHaveMeantMore(String keep) {
    return keptBefore(new StoredHold(keep, 0, "", ANY_TIME.toEpochMilli(), List.of())).isPresent();
  }

  /**
   * A stored formula cannot follow {@code now}, nor order strings by UTF-16. Such a hold keeps
   * every link for which one of its terms may have changed its meaning.
   */
  private static Optional<Formula> keptBefore(StoredHold hold) {
    Formula old;
    try {
      old =
          OldMeaning.asBefore(
              PredicateCompiler.compile(hold.keep(), Instant.ofEpochMilli(hold.sinceMillis())));
    } catch (Refusal _) {
      return Optional.empty(); // A hold that no longer compiles keeps every link.
    }
    if (!OldMeaning.couldDiffer(old)) {
      return Optional.empty();
    }
    return Optional.of(
        PredicateText.usesNow(hold.keep()) || OldMeaning.orderCouldDiffer(old)
            ? new Formula.Or(OldMeaning.differences(old).toList())
            : old);
  }
}
