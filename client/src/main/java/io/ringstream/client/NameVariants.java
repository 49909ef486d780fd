package io.ringstream.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import io.ringstream.api.LinkFilter;
import io.ringstream.api.Refusal;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The log formats put a prefix on every name and lower its case, and people forget both. */
final class NameVariants {
  private static final List<String> PREFIXES = List.of("", "host:", "domain:", "account:");

  private static final int MAX_SITES = 20;
  private static final Pattern ADDRESS =
      Pattern.compile("(?:host:)?(\\d{1,3}(?:\\.\\d{1,3}){3}|\\p{XDigit}{4}:[\\p{XDigit}:]{1,34})");

  private NameVariants() {}

  /** Returns the entities in the cluster that an unknown name may have meant. */
  static List<String> known(Ringstream cluster, String unknown) {
    List<String> candidates = of(unknown);
    if (candidates.isEmpty()) {
      return List.of();
    }
    Stream<String> spellings =
        cluster.lookup(candidates).entities().stream()
            .filter(found -> found.group() != null)
            .map(Answer.Entity::entity);
    return Stream.concat(spellings, atSites(cluster, unknown)).toList();
  }

  /** The hosts that have this address at some site. A search that is refused finds none. */
  private static Stream<String> atSites(Ringstream cluster, String name) {
    Matcher address = ADDRESS.matcher(name);
    if (!address.matches()) {
      return Stream.empty();
    }
    String network = "host:" + address.group(1) + (name.contains(".") ? "/32" : "/128");
    try {
      return cluster.linkQueries(LinkFilter.NONE).search(network, MAX_SITES).entities().stream()
          .filter(entity -> entity.contains("/"));
    } catch (Refusal refused) {
      return Stream.empty();
    }
  }

  /** The other names under which the entity may be stored. */
  static List<String> of(String name) {
    return Stream.of(name, name.toLowerCase(Locale.ROOT))
        .flatMap(spelling -> PREFIXES.stream().map(prefix -> prefix + spelling))
        .filter(other -> !other.equals(name) && other.getBytes(UTF_8).length <= Link.MAX_NAME_BYTES)
        .distinct()
        .toList();
  }
}
