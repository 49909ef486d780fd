package io.ringstream.cli.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Comparators;
import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import io.ringstream.api.Json;
import io.ringstream.api.Link;
import io.ringstream.cli.terminal.Failure;
import java.net.IDN;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A threat feed's indicators, spelled as logs spell entities, and a count of those that are left
 * out.
 */
final class Feed {
  private static final Pattern NETWORK = Pattern.compile("([^/%]+)/(\\d{1,3})");
  private static final Pattern WITH_PORT = Pattern.compile("^(?:([^:]+)|\\[(.+)]):\\d{1,5}$");
  private static final Pattern HASH = Pattern.compile("\\p{XDigit}{32,128}");

  /** {@link IDN} follows IDNA 2003, which turns a domain with one of these into another domain. */
  private static final CharMatcher DEVIATIONS = CharMatcher.anyOf("\u00df\u03c2\u200c\u200d");

  private final Instant now;
  private final Map<String, Instant> expiries = new LinkedHashMap<>();
  private final Map<String, Instant> statedExpiries = new HashMap<>();
  private final Map<String, Integer> skipped = new TreeMap<>();

  enum Format {
    STIX,
    MISP,
    PLAIN
  }

  Feed(Instant now) {
    this.now = now;
  }

  /** Each name with its latest expiry, which is {@link Instant#MAX} if the feed gives none. */
  Map<String, Instant> expiries() {
    return expiries;
  }

  /** The latest expiry that any indicator states for the name, or else {@link Instant#MIN}. */
  Instant statedExpiry(String name) {
    return statedExpiries.getOrDefault(name, Instant.MIN);
  }

  /** Leaves out the networks and suffixes, which match nothing in a watch with targets. */
  void skipPatterns() {
    for (String name : List.copyOf(expiries.keySet())) {
      if (!name.startsWith("host:") && !name.startsWith("domain:")) {
        expiries.remove(name);
        skip("network or suffix, in a watch with targets");
      }
    }
  }

  /** How many indicators were left out, by their kind or the reason. */
  Map<String, Integer> skipped() {
    return skipped;
  }

  void read(String text, Format format) {
    switch (format) {
      case STIX -> StixBundles.read(json(text), this, now);
      case MISP -> MispEvents.read(json(text), this);
      case PLAIN -> NameFiles.parse(text).forEach(this::addLine);
    }
  }

  void skip(String kind) {
    skipped.merge(kind, 1, Integer::sum);
  }

  /** Adds an address, a network, a domain or a domain's suffix. */
  void add(String value, Instant expiry) {
    String written = value.strip().replace("[.]", ".").toLowerCase(Locale.ROOT);
    Optional<String> name = nameOf(written);
    if (DEVIATIONS.matchesAnyOf(written)) {
      skip("domain that must be written in its xn-- form");
    } else if (name.isEmpty()) {
      skip("neither an address nor a domain");
    } else if (expiry.isAfter(now)) {
      for (String spelling : List.of(name.get(), inUnicode(name.get()))) {
        expiries.merge(spelling, expiry, Comparators::max);
        if (!expiry.equals(Instant.MAX)) {
          statedExpiries.merge(spelling, expiry, Comparators::max);
        }
      }
    } else {
      skip("expired");
    }
  }

  /** A log's domain is stored as it was written, in either form that is short enough for a name. */
  private static String inUnicode(String name) {
    String kind = name.startsWith("domain:") ? "domain:" : "";
    String unicode = kind + IDN.toUnicode(name.substring(kind.length()));
    return unicode.getBytes(UTF_8).length <= Link.MAX_NAME_BYTES ? unicode : name;
  }

  private void addLine(String line) {
    String value = line.replaceFirst("(^|\\s+)[#;].*", "");
    if (HASH.matcher(value).matches()) {
      skip("hash");
    } else if (value.contains("//")) {
      skip("url");
    } else if (value.contains("@")) {
      skip("email");
    } else if (!value.isEmpty()) {
      String bare = value.replaceFirst("^(host|domain):", "");
      add(WITH_PORT.matcher(bare).replaceFirst("$1$2"), Instant.MAX);
    }
  }

  private static Optional<String> nameOf(String value) {
    Matcher network = NETWORK.matcher(value);
    String bare = network.matches() ? network.group(1) : value;
    if (!bare.contains("%") && InetAddresses.isInetAddress(bare)) {
      int allBits = bare.contains(":") ? 128 : 32;
      int bits = network.matches() ? Integer.parseInt(network.group(2)) : allBits;
      return Optional.of(
              bits == allBits
                  ? "host:" + InetAddresses.toAddrString(InetAddresses.forString(bare))
                  : value)
          .filter(_ -> bits <= allBits);
    }
    try {
      boolean isSuffix = value.startsWith("*.");
      var domain = InternetDomainName.from(IDN.toASCII(value.substring(isSuffix ? 2 : 0)));
      return Optional.of((isSuffix ? "*." : "domain:") + domain)
          .filter(_ -> isSuffix || domain.hasParent());
    } catch (IllegalArgumentException noDomain) {
      return Optional.empty();
    }
  }

  private static JsonNode json(String text) {
    try {
      return Json.MAPPER
          .reader()
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .readTree(text.replaceFirst("^\uFEFF", ""));
    } catch (JsonProcessingException malformed) {
      throw new Failure("The feed is not one JSON value: " + malformed.getOriginalMessage());
    }
  }
}
