package io.ringstream.cli.watch;

import com.fasterxml.jackson.databind.JsonNode;
import io.ringstream.cli.terminal.Failure;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the indicators of a STIX 2.1 bundle, or of a TAXII envelope. */
final class StixBundles {
  private static final Pattern COMPARISON =
      Pattern.compile(
          "([a-z0-9-]++):([^\\s=!<>]++)\\s*(?:=|ISSUBSET)\\s*'((?:[^'\\\\]++|\\\\.)*+)'");

  /** MISP exports an address together with a test of its type, which adds nothing. */
  private static final Pattern TYPE_TEST =
      Pattern.compile("network-traffic:(src|dst)_ref\\.type\\s*=\\s*'[a-z0-9-]+'\\s+AND\\s");

  private static final Set<String> WATCHABLE =
      Set.of(
          "domain-name:value",
          "ipv4-addr:value",
          "ipv6-addr:value",
          "hostname:value",
          "network-traffic:dst_ref.value",
          "network-traffic:src_ref.value");

  private StixBundles() {}

  static void read(JsonNode bundle, Feed feed, Instant now) {
    if (!bundle.path("objects").isArray()) {
      throw new Failure("The feed is no STIX bundle: it has no list of objects.");
    }
    var newest = new LinkedHashMap<String, JsonNode>();
    for (JsonNode object : bundle.path("objects")) {
      if (object.path("type").asText().equals("indicator")) {
        newest.merge(
            object.path("id").asText(object.path("pattern").asText()),
            object,
            (one, other) ->
                time(one, "modified", Instant.MIN).isAfter(time(other, "modified", Instant.MIN))
                    ? one
                    : other);
      } else if (object.has("value")) {
        feed.skip("observed, but no indicator");
      }
    }
    for (JsonNode indicator : newest.values()) {
      String language = indicator.path("pattern_type").asText("stix");
      if (indicator.path("revoked").asBoolean()) {
        feed.skip("revoked");
      } else if (time(indicator, "valid_from", Instant.MIN).isAfter(now)) {
        feed.skip("not valid yet");
      } else if (!language.equals("stix")) {
        feed.skip(language);
      } else {
        readPattern(
            indicator.path("pattern").asText(), time(indicator, "valid_until", Instant.MAX), feed);
      }
    }
  }

  /** One part of a pattern that needs several to hold would raise false alerts. */
  private static void readPattern(String pattern, Instant expiry, Feed feed) {
    Matcher comparisons = COMPARISON.matcher(TYPE_TEST.matcher(pattern).replaceAll(""));
    if (!comparisons.find()
        || !comparisons.replaceAll("").replaceAll("OR|[\\[\\]()\\s]", "").isEmpty()) {
      feed.skip("pattern with further conditions");
      return;
    }
    for (comparisons.reset(); comparisons.find(); ) {
      if (WATCHABLE.contains(comparisons.group(1) + ":" + comparisons.group(2))) {
        feed.add(comparisons.group(3), expiry);
      } else {
        feed.skip(comparisons.group(1));
      }
    }
  }

  private static Instant time(JsonNode indicator, String field, Instant otherwise) {
    try {
      return indicator.hasNonNull(field)
          ? Instant.parse(indicator.path(field).asText())
          : otherwise;
    } catch (DateTimeException malformed) {
      throw new Failure(
          "The %s of %s is no time such as 2027-01-31T00:00:00Z."
              .formatted(field, indicator.path("id").asText()));
    }
  }
}
