package io.ringstream.ingest.format.field;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.Set;
import java.util.regex.Pattern;

/** The canonical names of the kinds of link, which all log formats share. */
public final class LinkKinds {
  public static final String DNS = "dns";
  public static final String TLS = "tls";
  public static final String HTTP = "http";
  public static final String LOGON = "logon";
  public static final String ALERT = "alert";

  /** For a record that names no protocol. */
  private static final String CONNECTION = "connection";

  private static final Set<String> WITH_PORTS = Set.of("tcp", "udp", "sctp");
  private static final Pattern PROTOCOL = Pattern.compile("[a-z0-9][a-z0-9-]{0,31}");
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final int MAX_PORT_DIGITS = 5;

  private LinkKinds() {}

  /** Such as {@code tcp/22}. Logs put ICMP's type and code in the ports, so it gets none. */
  public static String connection(String protocol, String serverPort) {
    String name = transport(Ascii.toLowerCase(protocol));
    return WITH_PORTS.contains(name) && isPort(serverPort) ? name + "/" + serverPort : name;
  }

  /** For a record of one direction only, where the lower port is most likely the server's. */
  public static String lowerPort(String one, String other) {
    int byLength = Integer.compare(one.length(), other.length());
    return !one.isEmpty() && (byLength < 0 || (byLength == 0 && one.compareTo(other) < 0))
        ? one
        : other;
  }

  private static boolean isPort(String text) {
    return !text.isEmpty()
        && text.length() <= MAX_PORT_DIGITS
        && text.charAt(0) != '0'
        && DIGIT.matchesAllOf(text);
  }

  private static String transport(String protocol) {
    return switch (protocol) {
      case "tcp", "6" -> "tcp";
      case "udp", "17" -> "udp";
      case "132" -> "sctp";
      case "1", "58", "icmp6", "icmpv6", "ipv6-icmp" -> "icmp";
      default -> PROTOCOL.matcher(protocol).matches() ? protocol : CONNECTION;
    };
  }
}
