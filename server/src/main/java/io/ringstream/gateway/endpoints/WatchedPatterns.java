package io.ringstream.gateway.endpoints;

import io.ringstream.api.Watch;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.ingest.format.field.AccountNames;
import io.ringstream.model.search.NamePattern;
import io.ringstream.watch.PackedNameList;
import java.util.List;
import java.util.regex.Pattern;

/** Refuses the networks and suffixes that would never match in a watch. */
final class WatchedPatterns {
  /** It is defanged, or has an empty label, a second wildcard, a port, a path or a remark. */
  private static final Pattern IMPOSSIBLE_SUFFIX =
      Pattern.compile(
          "(?:domain:)?\\*(?=[\\[({\\\\]?\\.).*(?:\\.$|\\.\\.|[*\\[\\](){}\\\\/:,;|^\"\\h])");

  private WatchedPatterns() {}

  static void requireMatchable(Watch.Definition watch) {
    if (watch.groupOf() != null
        && PackedNameList.of(List.of(watch.groupOf())).likePatterns().findAny().isPresent()) {
      throw StrictDecoding.invalid(
          "group_of",
          "must be one entity, and not a pattern. If an entity has that name, add verbatim=true");
    }
    if (watch.groupOf() != null && AccountNames.isLocal(watch.groupOf())) {
      throw StrictDecoding.invalid(
          "group_of",
          "is a local account, which logs name with its machine, as in account:root@web1. If an entity has that name, add verbatim=true");
    }
    watch.a().forEach(name -> require("a", name));
    if (watch.b() != null) {
      watch.b().forEach(name -> require("b", name));
    }
  }

  private static void require(String field, String name) {
    boolean hasSlash = name.indexOf('/') >= 0;
    if (hasSlash && NamePattern.isImpossibleNetwork(NamePattern.withoutKindAndSite(name))) {
      throw StrictDecoding.invalid(
          field, "has %s, which is no network. Write one like 203.0.113.0/24".formatted(name));
    } else if (IMPOSSIBLE_SUFFIX.matcher(name).lookingAt()) {
      throw StrictDecoding.invalid(
          field,
          "has %s, but no domain in a log ends like that. Write a suffix like *.bad.example"
              .formatted(name));
    }
  }
}
