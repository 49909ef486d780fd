package io.ringstream.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.api.Link;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The log formats put a prefix on every name and lower its case, and people forget both. */
final class NameVariants {
  private static final List<String> PREFIXES = List.of("", "host:", "domain:", "account:");

  private NameVariants() {}

  /** The other names under which the entity may be stored. */
  static List<String> of(String name) {
    return Stream.of(name, name.toLowerCase(Locale.ROOT))
        .flatMap(spelling -> PREFIXES.stream().map(prefix -> prefix + spelling))
        .filter(other -> !other.equals(name) && other.getBytes(UTF_8).length <= Link.MAX_NAME_BYTES)
        .distinct()
        .toList();
  }
}
