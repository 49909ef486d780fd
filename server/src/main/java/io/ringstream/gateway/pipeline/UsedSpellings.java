package io.ringstream.gateway.pipeline;

import io.ringstream.api.SenderFact;
import io.ringstream.ingest.format.Declarations;
import io.ringstream.ingest.format.LogLinks;
import io.ringstream.ingest.format.Naming;
import io.ringstream.ingest.format.ParseOptions;
import io.ringstream.service.Spelling;
import io.ringstream.service.Spelling.Kind;
import java.util.ArrayList;
import java.util.List;

/** Finds what has shaped the names of one body, and is not stated by its token. */
public final class UsedSpellings {
  private UsedSpellings() {}

  public static List<Spelling> of(ParseOptions reading, LogLinks links) {
    Naming naming = reading.naming();
    if (links.isEmpty() || !naming.completesLocalNames()) {
      return List.of();
    }
    var used = new ArrayList<Spelling>();
    reading
        .declared()
        .get(Declarations.SITE)
        .map(SenderFact.SITE::normalize)
        .filter(site -> !site.isEmpty() && !site.equals(naming.tokenSite()))
        .ifPresent(site -> used.add(new Spelling(reading.sender(), Kind.SITE, site)));
    reading
        .declared()
        .get(Declarations.REALM)
        .map(SenderFact.REALM::normalize)
        .filter(realm -> !realm.equals(naming.tokenFacts().get(Declarations.REALM)))
        .ifPresent(realm -> used.add(new Spelling(reading.sender(), Kind.REALM, realm)));
    // Whoever has used a title, it means the same for every watch.
    links.titles().forEach(title -> used.add(new Spelling("", Kind.TITLE, title.name())));
    return used;
  }
}
