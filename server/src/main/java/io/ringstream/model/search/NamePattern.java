package io.ringstream.model.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What an analyst searches for, as ranges of {@link SearchKeys}: the beginning of a name, with or
 * without its kind; {@code *.example.com}; or a network such as {@code 10.1.2.0/24}, which may
 * follow a site and a slash.
 */
public final class NamePattern {
  private static final List<String> KINDS = List.of("", "account:", "domain:", "host:");
  private static final Pattern DOMAIN = Pattern.compile("(?:domain:)?\\*(\\..*)", Pattern.DOTALL);
  private static final Pattern END_OF_IPV4 = Pattern.compile(".*\\.\\d{1,3}", Pattern.DOTALL);
  private static final Pattern NETWORK = Pattern.compile("(?:host:)?([0-9A-Fa-f.:]+)/(\\d{1,3})");
  private static final Pattern NETWORK_AT_SITE =
      Pattern.compile("(?:host:)?([^/:]+/)([0-9A-Fa-f.:]+)/(\\d{1,3})");
  private static final Pattern BEFORE_A_NETWORK = Pattern.compile("^(?:host:)?(?:[^/:]+/(?=.*/))?");
  private static final Pattern LIKE_A_NETWORK =
      Pattern.compile(
          "\\d{1,3}(\\.\\d{1,3}){1,3}/(\\d{1,3}|(0|255)(\\.\\d{1,3}){3})"
              + "|\\p{XDigit}{1,4}:[\\p{XDigit}:]*/\\d{1,3}");

  private final List<Range> ranges = new ArrayList<>();
  private final boolean hasSecondKeys;

  /**
   * The keys from {@code low} up to, but not including, {@code high}, of the names that begin with
   * {@code prefix} and end in {@code suffix}.
   */
  public record Range(byte[] low, byte[] high, byte[] prefix, byte[] suffix) {
    static Range between(byte[] firstPrefix, byte[] lastPrefix) {
      // Every key begins with a byte below 0xff, so some byte can be incremented.
      int last = lastPrefix.length - 1;
      while (lastPrefix[last] == (byte) 0xff) {
        last--;
      }
      byte[] high = Arrays.copyOf(lastPrefix, last + 1);
      high[last]++;
      return new Range(firstPrefix, high, new byte[0], new byte[0]);
    }

    Range ofNames(String beginning, String end) {
      return new Range(low, high, beginning.getBytes(UTF_8), end.getBytes(UTF_8));
    }

    /** Whether the name in {@code bytes[from..to)} matches, given that one of its keys is here. */
    public boolean accepts(byte[] bytes, int from, int to) {
      return to - from >= Math.max(prefix.length, suffix.length)
          && Arrays.equals(bytes, from, from + prefix.length, prefix, 0, prefix.length)
          && Arrays.equals(bytes, to - suffix.length, to, suffix, 0, suffix.length);
    }

    boolean contains(byte[] bytes, int from, int to) {
      return Arrays.compareUnsigned(bytes, from, to, low, 0, low.length) >= 0
          && Arrays.compareUnsigned(bytes, from, to, high, 0, high.length) < 0;
    }
  }

  /** {@code text} must not be empty. */
  public NamePattern(String text) {
    for (String kind : KINDS) {
      byte[] prefix = (kind + text).getBytes(UTF_8);
      // A prefix that begins like a second key would list names that it does not match.
      if (Byte.toUnsignedInt(prefix[0]) >= ' ') {
        ranges.add(Range.between(prefix, prefix));
      }
    }
    Matcher domain = DOMAIN.matcher(text);
    if (domain.matches()) {
      byte[] suffix = domain.group(1).getBytes(UTF_8);
      byte[] prefix = requireNonNull(SearchKeys.suffixKey(suffix, 0, suffix.length));
      ranges.add(Range.between(prefix, prefix));
      if (END_OF_IPV4.matcher(domain.group(1)).matches()) {
        // An IPv4 address has no key for its suffix, which would be a third entry for every host.
        byte[] family = {SearchKeys.IPV4};
        ranges.add(Range.between(family, family).ofNames("", domain.group(1)));
      }
    }
    Matcher network = NETWORK.matcher(text);
    if (network.matches()) {
      addNetwork("", SearchKeys.address(network.group(1)), Integer.parseInt(network.group(2)));
    }
    Matcher atSite = NETWORK_AT_SITE.matcher(text);
    if (atSite.matches()) {
      addNetwork(
          "host:" + atSite.group(1),
          SearchKeys.address(atSite.group(2)),
          Integer.parseInt(atSite.group(3)));
    }
    hasSecondKeys = ranges.stream().anyMatch(range -> Byte.toUnsignedInt(range.low()[0]) < ' ');
    ranges.sort(Comparator.comparing(Range::low, Arrays::compareUnsigned));
  }

  /** Whether the text is written as a network, but is none: 10.1/16, or 10.1.2.0/33. */
  public static boolean isImpossibleNetwork(String text) {
    Matcher network = NETWORK.matcher(text);
    byte[] address = network.matches() ? SearchKeys.address(network.group(1)) : null;
    return address == null
        ? LIKE_A_NETWORK.matcher(text).matches()
        : Integer.parseInt(network.group(2)) > Byte.SIZE * address.length;
  }

  public static boolean isNetwork(String text) {
    Matcher network = NETWORK.matcher(withoutKindAndSite(text));
    return network.matches() && SearchKeys.address(network.group(1)) != null;
  }

  /** The text without what may come before a network. */
  public static String withoutKindAndSite(String text) {
    return BEFORE_A_NETWORK.matcher(text).replaceFirst("");
  }

  /** Returns the ranges in the order of their low ends. One may contain another. */
  public List<Range> ranges() {
    return ranges;
  }

  /** The lowest key by which the name in {@code bytes[from..to)} matches, or null if none does. */
  public byte @Nullable [] match(byte[] bytes, int from, int to) {
    if (hasSecondKeys) {
      for (byte[] second : SearchKeys.secondKeys(bytes, from, to)) {
        for (Range range : ranges) {
          if (range.contains(second, 0, second.length) && range.accepts(bytes, from, to)) {
            return second;
          }
        }
      }
    }
    for (Range range : ranges) {
      if (range.contains(bytes, from, to)) {
        return Arrays.copyOfRange(bytes, from, to);
      }
    }
    return null;
  }

  /** The key by which a matching name is listed. Keys are in unsigned order. */
  public byte[] keyOf(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    return requireNonNull(match(bytes, 0, bytes.length));
  }

  /** An IPv4 address and the IPv6 address that maps it are in the same networks. */
  private void addNetwork(String beginning, byte @Nullable [] address, int bits) {
    if (address == null || bits > Byte.SIZE * address.length) {
      return;
    }
    addRange(beginning, address, bits);
    byte[] mapped = SearchKeys.mapped(new byte[0]);
    int mappedBits = Byte.SIZE * mapped.length;
    if (address.length == 4) {
      addRange(beginning, SearchKeys.mapped(address), mappedBits + bits);
    } else if (bits >= mappedBits
        && Arrays.equals(address, 0, mapped.length, mapped, 0, mapped.length)) {
      addRange(
          beginning, Arrays.copyOfRange(address, mapped.length, address.length), bits - mappedBits);
    }
  }

  private void addRange(String beginning, byte[] address, int bits) {
    byte[] first = address.clone();
    byte[] last = address.clone();
    for (int i = 0; i < address.length; i++) {
      int hostBits = 0xff >>> Math.clamp(bits - (long) Byte.SIZE * i, 0, Byte.SIZE);
      first[i] = (byte) (first[i] & ~hostBits);
      last[i] = (byte) (last[i] | hostBits);
    }
    byte[] family = {address.length == 4 ? SearchKeys.IPV4 : SearchKeys.IPV6};
    ranges.add(
        Range.between(Bytes.concat(family, first), Bytes.concat(family, last))
            .ofNames(beginning, ""));
  }
}
