package io.ringstream.model.search;

/** The order of names by their bytes in UTF-8, which is that of their code points. */
public final class NameOrder {
  private NameOrder() {}

  /** {@link String#compareTo} would put U+10000 and above before U+E000. */
  public static int compare(String one, String other) {
    int shared = Math.min(one.length(), other.length());
    for (int at = 0; at < shared; at++) {
      if (one.charAt(at) != other.charAt(at)) {
        return Integer.compare(one.codePointAt(at), other.codePointAt(at));
      }
    }
    return Integer.compare(one.length(), other.length());
  }
}
