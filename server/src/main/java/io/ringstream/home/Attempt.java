package io.ringstream.home;

import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One try at a round, from feature level 3 on. The head may abandon it, and repeat the round under
 * the next number. That repeat ends only when every home has {@linkplain HomeMessages.EnterAttempt
 * entered} it. So a home that hears of a later attempt can tell what became of its last one,
 * however many rounds have passed it by.
 *
 * @param number counts from 1 in each ring epoch. A head that takes over begins above all earlier
 *     heads.
 * @param kept the last attempt that ended, and for a new head the last that the ring has. All
 *     between that one and this were abandoned.
 * @param out the nodes that it does without
 * @param lineup the version of the head's lineup
 * @param wholeFrom every home has had all its names from this era on. For earlier ones it must look
 *     on disk.
 * @param routes those of that lineup. Null in a request to a home, and if the homes never change.
 */
public record Attempt(
    long number,
    long kept,
    List<Integer> out,
    @Since(FeatureLevels.THIRD) long lineup,
    @Since(FeatureLevels.THIRD) int wholeFrom,
    @Since(FeatureLevels.THIRD) @Nullable HomeRoutes routes) {
  public Attempt(long number, long kept, List<Integer> out) {
    this(number, kept, out, 0, 0, null);
  }

  static long numberOf(@Nullable Attempt attempt) {
    return attempt == null ? 0 : attempt.number;
  }

  static long lineupOf(@Nullable Attempt attempt) {
    return attempt == null ? 0 : attempt.lineup;
  }

  static int wholeFromOf(@Nullable Attempt attempt) {
    return attempt == null ? 0 : attempt.wholeFrom;
  }

  /** The same without its routes, which only the sender of a request needs. */
  public static @Nullable Attempt forHomes(@Nullable Attempt attempt) {
    return attempt == null ? null : attempt.with(attempt.lineup, attempt.wholeFrom, null);
  }

  /** Below feature level 3 there is no attempt, and no node is out. */
  public static List<Integer> outOf(@Nullable Attempt attempt) {
    return attempt == null ? List.of() : attempt.out;
  }

  public boolean isRepeat() {
    return kept < number - 1;
  }

  public Attempt with(long version, int firstEra, @Nullable HomeRoutes table) {
    return new Attempt(number, kept, out, version, firstEra, table);
  }
}
