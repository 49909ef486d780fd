package io.ringstream.model.search;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.InetAddresses;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys under which a name is indexed. Its first key is the name itself. A host or a domain has
 * a second one, which sorts it next to the others of its network or parent domain. An IPv6 address
 * that ends in a dotted quad has one for each of the two networks, and a name that can be read as
 * two addresses, such as {@code dc:2001:db8::1}, one for each reading.
 *
 * <pre>
 * domain = 1 | the name, last byte first
 * IPv4   = 2 | address (4)  | what precedes the address in the name, such as "host:"
 * IPv6   = 3 | address (16) | the name
 * </pre>
 *
 * No name begins with a control character, so second keys sort before all names.
 */
public final class SearchKeys {
  static final byte SUFFIX = 1;
  static final byte IPV4 = 2;
  static final byte IPV6 = 3;

  /** The first byte of every second key is below this, and that of no name is. */
  public static final byte AFTER_SECOND_KEYS = 4;

  private static final byte[] HOST = "host:".getBytes(US_ASCII);
  private static final byte[] DOMAIN = "domain:".getBytes(US_ASCII);
  private static final byte[] ACCOUNT = "account:".getBytes(US_ASCII);

  /** The first word is a group of an address itself, as when a port follows eight groups. */
  private static final Pattern ADDRESS_AND_PORT =
      Pattern.compile("(\\p{XDigit}{4}|\\d{1,3}):.*:\\d+", Pattern.DOTALL);

  /** The beginning of an address that is global, unique local, link-local, multicast or NAT64. */
  private static final Pattern IN_USE =
      Pattern.compile("(?i)([23]\\p{XDigit}{3}|f[c-f]\\p{XDigit}{2}|0*64:ff9b):");

  private static final Pattern HARDWARE_ADDRESS =
      Pattern.compile("\\p{XDigit}{2}(:\\p{XDigit}{2}){7}");

  private SearchKeys() {}

  /** The second keys of the name in {@code bytes[from..to)}, lowest first. */
  public static List<byte[]> secondKeys(byte[] bytes, int from, int to) {
    if (startsWith(bytes, from, to, ACCOUNT)) {
      return List.of();
    }
    boolean isDomain = startsWith(bytes, from, to, DOMAIN);
    byte[] first = isDomain ? null : ipv4Key(bytes, from, to);
    first = first != null ? first : suffixKey(bytes, from, to);
    List<byte[]> ipv6 = isDomain ? List.of() : ipv6Keys(bytes, from, to);
    if (ipv6.isEmpty()) {
      return first == null ? List.of() : List.of(first);
    }
    return Stream.concat(Stream.ofNullable(first), ipv6.stream())
        .sorted(Arrays::compareUnsigned)
        .toList();
  }

  public static boolean isSecondKey(byte[] key) {
    return Byte.toUnsignedInt(key[0]) < AFTER_SECOND_KEYS;
  }

  /** The name that has this key. */
  public static byte[] nameOf(byte[] key) {
    return switch (key[0]) {
      case SUFFIX -> {
        byte[] name = Arrays.copyOfRange(key, 1, key.length);
        Bytes.reverse(name);
        yield name;
      }
      case IPV4 -> {
        String address =
            (key[1] & 0xff) + "." + (key[2] & 0xff) + "." + (key[3] & 0xff) + "." + (key[4] & 0xff);
        yield Bytes.concat(Arrays.copyOfRange(key, 5, key.length), address.getBytes(US_ASCII));
      }
      case IPV6 -> Arrays.copyOfRange(key, 17, key.length);
      default -> key;
    };
  }

  /** Null for a name without a dot, which is in no domain. */
  static byte @Nullable [] suffixKey(byte[] bytes, int from, int to) {
    byte[] key = new byte[1 + to - from];
    key[0] = SUFFIX;
    boolean hasDot = false;
    for (int i = 1; i < key.length; i++) {
      key[i] = bytes[to - i];
      hasDot |= key[i] == '.';
    }
    return hasDot ? key : null;
  }

  /** The 4 or 16 bytes of an address, or null if the text is none. */
  static byte @Nullable [] address(String text) {
    // Guava would look a zone up among this machine's interfaces.
    if (text.indexOf('%') >= 0 || !InetAddresses.isInetAddress(text)) {
      return null;
    }
    byte[] address = InetAddresses.forString(text).getAddress();
    // Java makes four bytes of a mapped address.
    return address.length == 4 && text.indexOf(':') >= 0 ? mapped(address) : address;
  }

  /** Those bytes after {@code ::ffff:}, the prefix of the IPv6 addresses that map IPv4. */
  static byte[] mapped(byte[] ipv4) {
    return Bytes.concat(new byte[10], new byte[] {-1, -1}, ipv4);
  }

  /** The address must end the name, follow a colon or a slash, and have no leading zeros. */
  private static byte @Nullable [] ipv4Key(byte[] bytes, int from, int to) {
    int address = 0;
    int at = to;
    for (int octet = 0; octet < 4; octet++) {
      if (octet > 0 && (at == from || bytes[--at] != '.')) {
        return null;
      }
      int end = at;
      int value = 0;
      for (int scale = 1; at > from && end - at < 3 && isDigit(bytes[at - 1]); scale *= 10) {
        value += scale * (bytes[--at] - '0');
      }
      if (at == end || value > 255 || (bytes[at] == '0' && end - at > 1)) {
        return null;
      }
      address |= value << (Byte.SIZE * octet);
    }
    if (at > from && bytes[at - 1] != ':' && bytes[at - 1] != '/') {
      return null;
    }
    byte[] key = new byte[5 + at - from];
    key[0] = IPV4;
    for (int i = 0; i < 4; i++) {
      key[4 - i] = (byte) (address >>> (Byte.SIZE * i));
    }
    System.arraycopy(bytes, from, key, 5, at - from);
    return key;
  }

  /** The address may follow a slash or words that end in colons, and may be followed by a zone. */
  private static List<byte[]> ipv6Keys(byte[] bytes, int from, int to) {
    int start = startsWith(bytes, from, to, HOST) ? from + HOST.length : from;
    int colons = 0;
    for (int at = start; at < to; at++) {
      if (bytes[at] == '/') {
        start = at + 1;
        colons = 0;
      } else if (bytes[at] == ':') {
        colons++;
      }
    }
    if (colons < 2) {
      return List.of();
    }
    String text = new String(bytes, start, to - start, UTF_8);
    int zone = text.indexOf('%');
    text = zone < 0 ? text : text.substring(0, zone);
    var keys = new ArrayList<byte[]>();
    for (byte[] address : readings(text, start == from)) {
      if (address.length == 16) {
        keys.add(Bytes.concat(new byte[] {IPV6}, address, Arrays.copyOfRange(bytes, from, to)));
      }
    }
    return keys;
  }

  /**
   * The addresses that may end the text. A word such as {@code dc} may be a prefix or a group, so
   * both are tried, unless it begins an address of a kind that is in use.
   */
  private static List<byte[]> readings(String words, boolean isWholeName) {
    String text = words.substring(endOfPrefix(words));
    if (text.length() < words.length() && HARDWARE_ADDRESS.matcher(text).matches()) {
      return List.of();
    }
    byte[] whole = address(text);
    String rest = text.substring(text.indexOf(':') + 1);
    boolean mayBePrefix =
        (!IN_USE.matcher(text).lookingAt() && IN_USE.matcher(rest).lookingAt())
            || (whole == null
                && isWholeName
                && text.length() == words.length()
                && !text.startsWith(":")
                && !ADDRESS_AND_PORT.matcher(text).matches()
                && !HARDWARE_ADDRESS.matcher(rest).matches());
    return Stream.of(whole, mayBePrefix ? address(rest) : null).filter(Objects::nonNull).toList();
  }

  /** The position after the last word that ends in a colon and cannot be a group of an address. */
  private static int endOfPrefix(String text) {
    int end = 0;
    int word = 0;
    boolean isGroup = true;
    for (int at = 0; at < text.length(); at++) {
      if (text.charAt(at) == ':') {
        end = isGroup ? end : at + 1;
        word = at + 1;
        isGroup = true;
      } else {
        isGroup &= at - word < 4 && HexFormat.isHexDigit(text.charAt(at));
      }
    }
    return end;
  }

  private static boolean isDigit(byte letter) {
    return letter >= '0' && letter <= '9';
  }

  static boolean startsWith(byte[] bytes, int from, int to, byte[] prefix) {
    return to - from >= prefix.length
        && Arrays.equals(bytes, from, from + prefix.length, prefix, 0, prefix.length);
  }
}
