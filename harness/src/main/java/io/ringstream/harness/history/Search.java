package io.ringstream.harness.history;

import java.util.function.Predicate;
import java.util.stream.Stream;

/** A search said twice: as text for the cluster, and in Java for the oracle. */
public record Search(String pattern, Predicate<String> matches) {
  /** One of the searches that find that name, chosen by any number. */
  static Search finding(String name, int choice) {
    int dot = name.indexOf('.');
    if (choice % 2 == 0 && name.matches("host:\\d+(\\.\\d+){3}")) {
      String firstOctets = name.substring(0, name.lastIndexOf('.') + 1);
      int first = lastOctet(name) & -16;
      return new Search(
          firstOctets.substring("host:".length()) + first + "/28",
          other -> other.startsWith(firstOctets) && (lastOctet(other) & -16) == first);
    }
    if (choice % 4 == 0 && name.startsWith("domain:") && dot >= 0) {
      String suffix = name.substring(dot);
      return new Search("*" + suffix, other -> other.endsWith(suffix));
    }
    String bare = name.replaceFirst("^(host|domain|account):", "");
    int letters = Math.max(1, bare.codePointCount(0, bare.length()) - choice % 24);
    String prefix = bare.substring(0, bare.offsetByCodePoints(0, letters));
    var prefixes =
        Stream.of("", "host:", "domain:", "account:").map(kind -> kind + prefix).toList();
    return new Search(prefix, other -> prefixes.stream().anyMatch(other::startsWith));
  }

  private static int lastOctet(String host) {
    return Integer.parseInt(host.substring(host.lastIndexOf('.') + 1));
  }
}
