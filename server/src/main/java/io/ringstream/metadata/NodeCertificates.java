package io.ringstream.metadata;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The certificates that members use, and those that no peer may use any more. Each is known by a
 * text that sorts by its expiry.
 */
public record NodeCertificates(Map<Integer, String> inUse, List<String> revoked) {
  public static final NodeCertificates NONE = new NodeCertificates(Map.of(), List.of());

  /** Beyond this many, those that expire first are forgotten. */
  private static final int MAX_REVOKED = 1_024;

  /**
   * Revokes the certificates that were replaced, or have left with their nodes.
   *
   * @param seen those with which some nodes have lately answered
   */
  public NodeCertificates with(List<Integer> members, Map<Integer, String> seen) {
    var next = new TreeMap<>(inUse);
    seen.forEach(
        (node, certificate) -> {
          if (!revoked.contains(certificate)) {
            next.put(node, certificate);
          }
        });
    next.keySet().retainAll(members);
    if (next.equals(inUse)) {
      return this;
    }
    Stream<String> ended = inUse.values().stream().filter(old -> !next.containsValue(old));
    return new NodeCertificates(
        next,
        Stream.concat(revoked.stream(), ended)
            .distinct()
            .sorted(Comparator.reverseOrder())
            .limit(MAX_REVOKED)
            .toList());
  }
}
