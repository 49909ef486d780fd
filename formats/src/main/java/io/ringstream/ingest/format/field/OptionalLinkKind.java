package io.ringstream.ingest.format.field;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import java.util.Arrays;

/**
 * The optional kinds of link that a log can give. Each connects many unrelated entities, so it is
 * off by default.
 */
public enum OptionalLinkKind {
  /** A name to each address in its DNS answer, or to the server that a TLS or HTTP record shows. */
  NAME_TO_ADDRESS("name-to-address"),
  /** The client to the server, in a TLS, HTTP or logon record. */
  CLIENT_TO_SERVER("client-to-server"),
  /** The account to the server that it logged on to. */
  ACCOUNT_TO_SERVER("account-to-server"),
  /** The links of blocked connections, with {@code blocked:} before their kinds. */
  BLOCKED("blocked"),
  /** The links of failed logons, with {@code failed:} before their kinds. */
  FAILED_LOGONS("failed-logons");

  private final String spelling;

  OptionalLinkKind(String spelling) {
    this.spelling = spelling;
  }

  public static OptionalLinkKind named(String spelling) {
    for (OptionalLinkKind extra : values()) {
      if (extra.spelling.equals(spelling)) {
        return extra;
      }
    }
    throw new Refusal(
        Code.INVALID_REQUEST,
        "An extra must be one of " + Arrays.stream(values()).map(e -> e.spelling).toList() + ".");
  }
}
