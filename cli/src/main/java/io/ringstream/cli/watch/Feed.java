package io.ringstream.cli.watch;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Comparators;
import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import com.ibm.icu.text.IDNA;
import io.ringstream.api.Json;
import io.ringstream.api.Link;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.ingest.format.field.EntityNameNormalizer;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

  /** The JDK's converter follows IDNA 2003, which turns a domain with ß into another domain. */
  private static final IDNA DOMAINS =
      IDNA.getUTS46Instance(IDNA.NONTRANSITIONAL_TO_ASCII | IDNA.NONTRANSITIONAL_TO_UNICODE);

  /** Real hosts have names such as r3---sn.example. */
  private static final Set<IDNA.Error> TOLERATED = Set.of(IDNA.Error.HYPHEN_3_4);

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

  /**
   * Watches each private address as the network of that one address, which matches at any site.
   *
   * @param keepsNames in a watch with targets, where an alert is about the whole name
   */
  void watchAtEverySite(boolean keepsNames) {
    for (String name : List.copyOf(expiries.keySet())) {
      if (EntityNameNormalizer.isPrivateHost(name)) {
        String network = name + (name.contains(".") ? "/32" : "/128");
        expiries.put(
            network, requireNonNull(keepsNames ? expiries.get(name) : expiries.remove(name)));
        statedExpiries.put(network, statedExpiry(name));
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
    // UTS 46 folds the other letters. Unlike the lower case, it never makes ς of Σ.
    String written = Ascii.toLowerCase(value.strip().replace("[.]", "."));
    Optional<String> name = nameOf(written);
    if (name.isEmpty()) {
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
    var faults = new IDNA.Info();
    String unicode =
        kind + DOMAINS.nameToUnicode(name.substring(kind.length()), new StringBuilder(), faults);
    return TOLERATED.containsAll(faults.getErrors())
            && unicode.getBytes(UTF_8).length <= Link.MAX_NAME_BYTES
        ? unicode
        : name;
  }

  private static String inAscii(String domain) {
    var faults = new IDNA.Info();
    String ascii = DOMAINS.nameToASCII(domain, new StringBuilder(), faults).toString();
    if (TOLERATED.containsAll(faults.getErrors())) {
      return ascii;
    }
    // DNS also answers for an xn-- label that stands for no Unicode.
    checkArgument(CharMatcher.ascii().matchesAllOf(domain));
    return domain;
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
      String ascii = inAscii(value.substring(isSuffix ? 2 : 0));
      // A host's name cannot have a label such as _dmarc, but a DNS question can.
      var domain = InternetDomainName.from(ascii.replace('_', 'x'));
      return Optional.of(
              (isSuffix ? "*." : "domain:") + ascii.substring(0, domain.toString().length()))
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
