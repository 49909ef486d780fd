package io.ringstream.ingest.format;

import io.ringstream.api.Code;
import io.ringstream.api.Realm;
import io.ringstream.api.Refusal;
import io.ringstream.api.SiteNames;
import io.ringstream.ingest.format.field.Assets;
import java.util.Map;
import java.util.function.Supplier;

/**
 * What the cluster adds to the names in a log. It can change between two tries of a batch, so it is
 * no part of the hash by which a retry is recognized.
 *
 * @param tokenSite the site of the sender's token, or the empty string
 * @param tokenFacts what else that token states
 * @param assets asked on the parser's thread, since the first call reads the list
 * @param featureLevel the cluster's. A new rule of naming holds from its level on, at all nodes.
 */
public record Naming(
    String tokenSite,
    Map<String, String> tokenFacts,
    Realm.Table realms,
    Supplier<Assets> assets,
    int featureLevel) {
  static final int COMPLETING_LEVEL = 3;
  static final int FOURTH_LEVEL = 4;

  public static final Naming NONE = new Naming("", new Realm.Table(Map.of()));

  public Naming(String tokenSite, Realm.Table realms) {
    this(tokenSite, Map.of(), realms, () -> Assets.NONE, Integer.MAX_VALUE);
  }

  public boolean completesLocalNames() {
    return featureLevel >= COMPLETING_LEVEL;
  }

  /** Whether the rules of feature level 4 hold, which docs/names.md lists. */
  boolean hasFourthRules() {
    return featureLevel >= FOURTH_LEVEL;
  }

  /** Returns the body's site or the empty string, and refuses a site that cannot be used. */
  String siteFor(Declarations declared) {
    if (awaitsSite()) {
      return NONE.siteFor(declared);
    }
    String site = declared.get(Declarations.SITE).map(SiteNames::normalize).orElse(tokenSite);
    if (!tokenSite.isEmpty() && !site.equals(tokenSite)) {
      throw new Refusal(
          Code.FORBIDDEN,
          "This token sends for the site %s, and not for %s. Nothing was saved."
              .formatted(tokenSite, site));
    }
    return site;
  }

  boolean awaitsSite() {
    return tokenSite.equals(SiteNames.AWAITED);
  }
}
