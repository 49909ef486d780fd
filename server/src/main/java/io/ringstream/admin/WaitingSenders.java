package io.ringstream.admin;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.ringstream.api.SenderFact;
import io.ringstream.api.Token;
import io.ringstream.metadata.AccessTokens;
import io.ringstream.service.Mishap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The tokens whose records this node has refused for a missing fact, or to whose records some other
 * mishap has come. It has at most one entry for each token and fact or mishap. Any thread may call.
 */
final class WaitingSenders {
  /** Longer than shippers pause between two tries. A fact in a sender's URL ends it only so. */
  static final long WARNING_MILLIS = Duration.ofHours(1).toMillis();

  private static final int MAX_WARNINGS = 10;
  private static final int MAX_EXAMPLE_CHARS = 300;

  private final Map<Lack, Refused> lacks = new ConcurrentHashMap<>();

  private final Map<Befallen, Example> mishaps = new ConcurrentHashMap<>();

  private record Befallen(String token, Mishap mishap) {}

  private record Example(String text, long atMillis) {}

  private record Lack(String token, SenderFact fact) {}

  private record Refused(String statedThen, long atMillis) {}

  void note(Token token, SenderFact fact, long nowMillis) {
    lacks.put(new Lack(token.name(), fact), new Refused(token.stated(fact), nowMillis));
  }

  /** The example may quote a record, so it is cut short and loses its control characters. */
  void note(Token token, Mishap mishap, String example, long nowMillis) {
    String text =
        CharMatcher.javaIsoControl()
            .or(CharMatcher.inRange(Character.MIN_SURROGATE, Character.MAX_SURROGATE))
            .replaceFrom(Ascii.truncate(example, MAX_EXAMPLE_CHARS, "..."), '?');
    mishaps.put(new Befallen(token.name(), mishap), new Example(text, nowMillis));
  }

  /** Forgets each token that is gone, has changed that fact, or has long not been refused. */
  List<String> warnings(AccessTokens tokens, long nowMillis) {
    lacks.entrySet().removeIf(it -> !lasts(it.getKey(), it.getValue(), tokens, nowMillis));
    mishaps
        .entrySet()
        .removeIf(
            it ->
                nowMillis - it.getValue().atMillis() >= WARNING_MILLIS
                    || tokens.named(it.getKey().token()).isEmpty());
    return Stream.concat(
            lacks.keySet().stream().map(lack -> lack.fact().howToState(lack.token())).sorted(),
            mishaps.entrySet().stream()
                .map(it -> it.getKey().mishap().warning(it.getKey().token(), it.getValue().text()))
                .sorted())
        .limit(MAX_WARNINGS)
        .toList();
  }

  private static boolean lasts(Lack lack, Refused last, AccessTokens tokens, long nowMillis) {
    return nowMillis - last.atMillis() < WARNING_MILLIS
        && tokens
            .named(lack.token())
            .filter(token -> token.stated(lack.fact()).equals(last.statedThen()))
            .isPresent();
  }
}
