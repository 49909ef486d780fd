package io.ringstream.home;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One try at a round, from feature level 3 on. The head may abandon it, and repeat the round under
 * the next number. That repeat ends only when every home has {@linkplain HomeMessages.EnterAttempt
 * entered} it. So a home that hears of a later attempt can tell what became of its last one,
 * however many rounds have passed it by.
 *
 * @param number counts from 1 in each ring epoch
 * @param kept the last attempt that ended. All between that one and this were abandoned.
 * @param out the nodes that it does without
 */
public record Attempt(long number, long kept, List<Integer> out) {
  /** Below feature level 3 there is no attempt, and no node is out. */
  public static List<Integer> outOf(@Nullable Attempt attempt) {
    return attempt == null ? List.of() : attempt.out;
  }

  public boolean isRepeat() {
    return kept < number - 1;
  }
}
