package io.ringstream.ingest.format.field;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Normalizes entity names, so that all logs name an entity alike. Null means that the log names
 * none.
 */
public final class EntityNameNormalizer {
  /** What a NetBIOS status query asks for, of any host. It may be padded with escaped zeros. */
  private static final Pattern WILDCARD = Pattern.compile("\\*(?:\\\\x00|\\x00)*+");

  /** The unspecified addresses, IPv6's loopback address, and the usual names of loopback. */
  private static final Set<String> OF_EVERY_MACHINE =
      Set.of(
          "host:0.0.0.0",
          "host:::",
          "host:::1",
          "domain:localhost",
          "domain:localhost.localdomain",
          "domain:localhost4",
          "domain:localhost4.localdomain4",
          "domain:localhost6",
          "domain:localhost6.localdomain6",
          "domain:ip6-localhost",
          "domain:ip6-loopback",
          "domain:1" + ".0".repeat(31) + ".ip6.arpa");

  private static final CharMatcher QUOTES = CharMatcher.anyOf("\"' ");
  private static final Pattern ENDPOINT =
      Pattern.compile("\\[([^]]++)](?::\\d{1,5})?|((?i:::ffff:)?\\d++\\.[\\d.]++):\\d{1,5}");
  private static final int NO_DIGIT = -1;
  private static final int MAX_OCTET = 255;

  private EntityNameNormalizer() {}

  /** IPv6 is spelled as in RFC 5952, without a zone; a mapped IPv4 address is spelled as IPv4. */
  public static @Nullable String host(String address) {
    if (isCanonicalIpv4(address)) {
      return "host:" + address;
    }
    String bare = address.contains(":") ? before('%', address) : address;
    return InetAddresses.isInetAddress(bare)
        ? "host:" + InetAddresses.toAddrString(InetAddresses.forString(bare))
        : null;
  }

  /** The same for an address that may be in quotes, in brackets, or followed by its port. */
  public static @Nullable String hostOfEndpoint(String written) {
    String host = host(written);
    if (host != null) {
      return host;
    }
    Matcher endpoint = ENDPOINT.matcher(QUOTES.trimFrom(written));
    return endpoint.matches()
        ? host(requireNonNullElse(endpoint.group(1), endpoint.group(2)))
        : host(QUOTES.trimFrom(written));
  }

  /** Nearly every address is one, and this costs a fraction of what parsing it does. */
  static boolean isCanonicalIpv4(String text) {
    int dots = 0;
    int octet = NO_DIGIT;
    for (int at = 0; at < text.length() && octet <= MAX_OCTET; at++) {
      char next = text.charAt(at);
      if (next >= '0' && next <= '9' && octet != 0) {
        octet = 10 * Math.max(octet, 0) + (next - '0');
      } else if (next == '.' && octet != NO_DIGIT) {
        dots++;
        octet = NO_DIGIT;
      } else {
        return false;
      }
    }
    return dots == 3 && octet != NO_DIGIT && octet <= MAX_OCTET;
  }

  /** Whether a normalized host or domain is every machine's name for itself, or for none. */
  public static boolean isOfEveryMachine(String entity) {
    return entity.startsWith("host:127.")
        || entity.endsWith(".localhost")
        || entity.endsWith(".127.in-addr.arpa")
        || OF_EVERY_MACHINE.contains(entity);
  }

  /** Puts a site into the name of a host whose address is private. An empty site is none. */
  public static String atSite(String site, String entity) {
    return !site.isEmpty() && isPrivateHost(entity)
        ? "host:" + site + "/" + entity.substring("host:".length())
        : entity;
  }

  public static boolean isPrivateHost(String entity) {
    if (!entity.startsWith("host:")) {
      return false;
    }
    String address = entity.substring("host:".length());
    if (isCanonicalIpv4(address)) {
      return isPrivate(InetAddresses.fromInteger(bitsOfIpv4(address)));
    }
    return address.indexOf('%') < 0
        && InetAddresses.isInetAddress(address)
        && isPrivate(InetAddresses.forString(address));
  }

  private static int bitsOfIpv4(String canonical) {
    int bits = 0;
    int octet = 0;
    for (int at = 0; at < canonical.length(); at++) {
      char next = canonical.charAt(at);
      bits = next == '.' ? (bits | octet) << Byte.SIZE : bits;
      octet = next == '.' ? 0 : 10 * octet + (next - '0');
    }
    return bits | octet;
  }

  /** Whether the address can mean something else at each site. */
  private static boolean isPrivate(InetAddress address) {
    byte[] bytes = address.getAddress();
    boolean isShared = bytes.length == 4 && bytes[0] == 100 && (bytes[1] & 0xc0) == 64;
    boolean isUniqueLocal = bytes.length == 16 && (bytes[0] & 0xfe) == 0xfc;
    boolean isBroadcast = bytes.length == 4 && InetAddresses.isMaximum(address);
    return address.isSiteLocalAddress()
        || address.isLinkLocalAddress()
        || (address.isMulticastAddress() && !address.isMCGlobal())
        || isShared
        || isUniqueLocal
        || isBroadcast;
  }

  /** Only ASCII is folded, as in DNS itself: a look-alike must not become the name it imitates. */
  public static @Nullable String domain(String name) {
    String bare = name.endsWith(".") ? name.substring(0, name.length() - 1) : name;
    return bare.isEmpty()
            || MissingValues.contains(bare)
            || (bare.startsWith("*") && WILDCARD.matcher(bare).matches())
        ? null
        : "domain:" + Ascii.toLowerCase(bare);
  }

  /** A host by its address or its name. A short name stays short. */
  public static @Nullable String machine(String nameOrAddress) {
    String host = host(nameOrAddress);
    if (host != null) {
      return host;
    }
    String domain = domain(nameOrAddress);
    return domain == null || isOfEveryMachine(domain)
        ? null
        : "host:" + domain.substring("domain:".length());
  }

  /** What a client called a server: a name or an address, perhaps with a port. */
  public static @Nullable String server(String authority) {
    String name = withoutPort(authority);
    String host = host(name);
    return host != null ? host : domain(name);
  }

  private static String withoutPort(String authority) {
    if (authority.startsWith("[") && authority.contains("]")) {
      return authority.substring(1, authority.indexOf(']'));
    }
    boolean isBareIpv6 = authority.indexOf(':') != authority.lastIndexOf(':');
    return isBareIpv6 ? authority : before(':', authority);
  }

  /** Windows writes a dash for a field that has no value. */
  public static boolean isBlank(String text) {
    return text.isEmpty() || text.equals("-");
  }

  static String before(char mark, String text) {
    int at = text.indexOf(mark);
    return at < 0 ? text : text.substring(0, at);
  }
}
