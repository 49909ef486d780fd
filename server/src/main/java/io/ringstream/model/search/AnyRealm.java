package io.ringstream.model.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Locale;

/**
 * The patterns that watch a user in any letter case: {@code account:ann@*} in every realm, and
 * {@code account:ann@corp.*} in every whole realm or machine with that first label.
 */
public final class AnyRealm {
  private static final byte[] KIND = "account:".getBytes(UTF_8);

  /** Windows keeps no more of a machine's or a domain's name. */
  private static final int LABEL_CHARS = 15;

  private AnyRealm() {}

  public static boolean isPattern(String text) {
    return text.startsWith("account:")
        && (text.endsWith("@*")
            || (text.contains("@")
                && text.endsWith(".*")
                && text.indexOf('.', text.lastIndexOf('@')) == text.length() - 2));
  }

  static boolean isPattern(byte[] bytes, int from, int to) {
    return bytes[to - 1] == '*' && isPattern(new String(bytes, from, to - from, UTF_8));
  }

  /** The form in which {@link #keysOf} gives that pattern. */
  static String keyOf(String pattern) {
    return keysOf(pattern).getLast();
  }

  /** The keys of the patterns that the name in {@code bytes[from..to)} matches. */
  static List<String> keysOf(byte[] bytes, int from, int to) {
    return SearchKeys.startsWith(bytes, from, to, KIND)
        ? keysOf(new String(bytes, from, to - from, UTF_8))
        : List.of();
  }

  private static List<String> keysOf(String account) {
    int realm = account.lastIndexOf('@') + 1;
    if (realm == 0) {
      return List.of();
    }
    String user = account.substring(0, realm - 1).toLowerCase(Locale.ROOT) + "@";
    int dot = account.indexOf('.', realm);
    if (dot < 0) {
      return List.of(user + "*");
    }
    String label = account.substring(realm, Math.min(dot, realm + LABEL_CHARS));
    return List.of(user + "*", user + label.toLowerCase(Locale.ROOT) + ".*");
  }
}
