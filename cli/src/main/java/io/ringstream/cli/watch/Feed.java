package io.ringstream.cli.watch;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import io.ringstream.api.Json;
import io.ringstream.cli.terminal.Failure;
import java.net.IDN;
import java.time.Instant;
import java.util.LinkedHashMap;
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
  private static final Pattern HASH = Pattern.compile("\\p{XDigit}{32,128}");

  private final Instant now;
  private final Map<String, Instant> expiries = new LinkedHashMap<>();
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
    Optional<String> name = nameOf(value.strip().replace("[.]", ".").toLowerCase(Locale.ROOT));
    if (name.isEmpty()) {
      skip("neither an address nor a domain");
    } else if (expiry.isAfter(now)) {
      expiries.merge(name.get(), expiry, (one, other) -> one.isAfter(other) ? one : other);
    } else {
      skip("expired");
    }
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
      add(value.replaceFirst("^(host|domain):", ""), Instant.MAX);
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
