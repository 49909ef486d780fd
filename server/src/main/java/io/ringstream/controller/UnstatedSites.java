package io.ringstream.controller;

import io.ringstream.api.SiteNames;
import io.ringstream.api.Token;
import io.ringstream.metadata.AccessTokens;
import java.util.List;

/** The sensor tokens of an earlier release whose sites must be stated before it is left behind. */
public final class UnstatedSites {
  private UnstatedSites() {}

  /** A single sensor without a site joins nobody: its network is the main one. */
  static List<String> in(AccessTokens all) {
    List<Token> sensors =
        all.tokens().stream().filter(it -> it.role() == Token.Role.SENSOR).toList();
    boolean share = shareNoSite(sensors);
    List<String> names =
        sensors.stream()
            .filter(
                it ->
                    it.awaitsSite()
                        || (share && it.site().isEmpty() && !all.isInMainNetwork(it.name())))
            .map(Token::name)
            .toList();
    return names.isEmpty()
        ? List.of()
        : List.of(
            "These sensor tokens have no site: %s. Run \"ringstream token site NAME SITE\" for each, with '' as the site of those in the main network."
                .formatted(String.join(", ", names)));
  }

  /**
   * The tokens of a backup that does not show whether anybody has stated their sites. Their private
   * addresses are refused until somebody does.
   */
  public static List<Token> awaitedIn(List<Token> tokens) {
    return shareNoSite(tokens)
        ? tokens.stream().map(it -> lacksSite(it) ? it.withSite(SiteNames.AWAITED) : it).toList()
        : tokens;
  }

  private static boolean shareNoSite(List<Token> tokens) {
    return tokens.stream().filter(UnstatedSites::lacksSite).count() > 1;
  }

  private static boolean lacksSite(Token token) {
    return token.role() == Token.Role.SENSOR && token.site().isEmpty();
  }
}
