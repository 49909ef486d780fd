package io.ringstream.controller.rename;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.ringstream.api.Permission;
import io.ringstream.api.Realm;
import io.ringstream.api.Token;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.IngestFile;
import io.ringstream.metadata.NameDoubt;
import io.ringstream.metadata.Spellings;
import io.ringstream.service.Spelling;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds what has changed among the inputs to naming. It knows nothing of what they do to a name, so
 * a new rule of the formats needs no change here.
 */
final class NamingChanges {
  private final ClusterMetadata before;
  private final ClusterMetadata after;
  private final long nowMillis;
  private final List<NameDoubt> found = new ArrayList<>();

  private NamingChanges(ClusterMetadata before, ClusterMetadata after, long nowMillis) {
    this.before = before;
    this.after = after;
    this.nowMillis = nowMillis;
  }

  /** A doubt for each change. */
  static List<NameDoubt> between(ClusterMetadata before, ClusterMetadata after, long nowMillis) {
    var changes = new NamingChanges(before, after, nowMillis);
    if (before.featureLevel() != after.featureLevel()) {
      changes.add("", "an upgrade");
    }
    if (!before.naming().equals(after.naming())) {
      changes.compareFiles();
      changes.compareRealms();
    }
    if (!before.access().tokens().equals(after.access().tokens())) {
      changes.compareTokens();
    }
    return changes.found;
  }

  static NameDoubt of(Spelling spelling, long nowMillis) {
    String kind = spelling.kind().name().toLowerCase(Locale.ROOT);
    return NameDoubt.after(
        nowMillis,
        spelling.sender(),
        spelling.kind() == Spelling.Kind.TITLE
            ? "a table's title"
            : "the %s %s in a request".formatted(kind, spelling.value()));
  }

  private void compareFiles() {
    for (String key : changed(before.naming().ingestFiles(), after.naming().ingestFiles())) {
      if (key.equals(IngestFile.SPELLINGS)) {
        var uses = new ArrayList<>(Spellings.in(after).uses());
        uses.removeAll(Spellings.in(before).uses());
        uses.forEach(use -> found.add(of(use.spelling(), nowMillis)));
      } else {
        add("", key.equals(IngestFile.ASSETS) ? "the assets" : "the mapping " + key);
      }
    }
  }

  private void compareRealms() {
    changed(realmsOf(before), realmsOf(after)).forEach(realm -> add("", "the realm " + realm));
  }

  /** That a reserved name is claimed changes nothing. */
  private static Map<String, List<?>> realmsOf(ClusterMetadata metadata) {
    return Maps.transformValues(
        metadata.naming().realms(),
        it -> List.of(it.realm().name(), it.realm().state() == Realm.State.SET));
  }

  /**
   * A new token may take over the sensors of any other, and those of a revoked one may move to any.
   * That matters unless all state the same.
   */
  private void compareTokens() {
    Map<String, Token> old = sendersIn(before);
    Map<String, Token> next = sendersIn(after);
    boolean differ =
        Sets.union(
                    old.values().stream().map(NamingChanges::stated).collect(Collectors.toSet()),
                    next.values().stream().map(NamingChanges::stated).collect(Collectors.toSet()))
                .size()
            > 1;
    for (String name :
        changed(
            Maps.transformValues(old, NamingChanges::stated),
            Maps.transformValues(next, NamingChanges::stated))) {
      Token was = old.get(name);
      Token is = next.get(name);
      if (was != null && is != null) {
        add(name, "what the token " + name + " states");
      } else if (differ && is != null && is.role() == Token.Role.SENSOR) {
        add(name, "the new token " + name);
      } else if (differ && was != null && was.role() == Token.Role.SENSOR) {
        add("", "the revocation of the token " + name);
      }
    }
  }

  private static Map<String, Token> sendersIn(ClusterMetadata metadata) {
    return metadata.access().tokens().tokens().stream()
        .filter(token -> token.role().may(Permission.SEND))
        .collect(Collectors.toMap(Token::name, token -> token));
  }

  private static List<?> stated(Token token) {
    return List.of(token.site(), token.facts());
  }

  private static List<String> changed(Map<String, ?> old, Map<String, ?> next) {
    return new TreeSet<>(Sets.union(old.keySet(), next.keySet()))
        .stream().filter(key -> !Objects.equals(old.get(key), next.get(key))).toList();
  }

  private void add(String sender, String cause) {
    found.add(NameDoubt.after(nowMillis, sender, cause));
  }
}
