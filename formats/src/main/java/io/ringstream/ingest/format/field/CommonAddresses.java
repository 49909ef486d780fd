package io.ringstream.ingest.format.field;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.Set;

/**
 * The addresses to which machines send though they have never met: broadcast, multicast, and the
 * services that a cloud gives each of its machines. Unlike loopback, they are worth watching.
 */
public final class CommonAddresses {
  private static final String HOST = "host:";
  private static final int FIRST_MULTICAST_OCTET = 224;
  private static final int LAST_MULTICAST_OCTET = 239;

  private static final Set<String> WHOLE =
      Set.of(
          "host:255.255.255.255",
          "host:169.254.255.255",
          "host:169.254.170.2", // AWS ECS
          "host:169.254.170.23", // AWS EKS
          "host:168.63.129.16", // Azure
          "host:100.100.100.200", // Alibaba Cloud
          "host:fd20:ce::254", // Google Cloud
          "domain:metadata.google.internal",
          "domain:..localmachine"); // What Windows asks for to find its own addresses

  /** Most clouds have their metadata in the first, and AWS also its DNS and its time. */
  private static final List<String> BEGINNINGS = List.of("host:169.254.169.", "host:fd00:ec2::");

  /** NetBIOS broadcasts to its subnet, whose size no record states. */
  private static final Set<String> KINDS_OF_SUBNET_BROADCAST = Set.of("udp/137", "udp/138");

  private CommonAddresses() {}

  /** Whether a normalized name without a site is one, as an end of a link of that kind. */
  public static boolean contains(String entity, String kind) {
    if (WHOLE.contains(entity)) {
      return true;
    }
    for (String beginning : BEGINNINGS) {
      if (entity.startsWith(beginning)) {
        return true;
      }
    }
    return isMulticast(entity)
        || (entity.endsWith(".255")
            && KINDS_OF_SUBNET_BROADCAST.contains(kind.substring(kind.indexOf(':') + 1))
            && EntityNameNormalizer.isPrivateHost(entity));
  }

  /** The same for a table's name, which is as its sender wrote it. */
  public static boolean containsAsWritten(String name, String kind) {
    String bare = SharedNames.withoutPrefix(name);
    if (EntityNameNormalizer.isCanonicalIpv4(bare)) {
      return contains(HOST + bare, kind);
    }
    String host =
        bare.contains("::") || bare.contains(":0") ? EntityNameNormalizer.host(bare) : null;
    return host == null
        ? bare.endsWith("internal") && WHOLE.contains("domain:" + Ascii.toLowerCase(bare))
        : contains(host, kind);
  }

  private static boolean isMulticast(String entity) {
    if (entity.startsWith("host:ff")) {
      return entity.indexOf(':', HOST.length()) == "host:ff02".length();
    }
    if (!entity.startsWith("host:2") || entity.indexOf('.') != "host:224".length()) {
      return false;
    }
    Integer octet = Ints.tryParse(entity.substring(HOST.length(), "host:224".length()));
    return octet != null
        && octet >= FIRST_MULTICAST_OCTET
        && octet <= LAST_MULTICAST_OCTET
        && EntityNameNormalizer.isCanonicalIpv4(entity.substring(HOST.length()));
  }
}
