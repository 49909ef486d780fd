package io.ringstream.ingest.format.field;

import com.google.common.base.Ascii;
import java.util.List;

/** Finds loopback and anonymous names where nothing says whether a name is a host or an account. */
public final class SharedNames {
  private static final List<String> PREFIXES =
      List.of("host:", "domain:", "account:", "ip:", "user:");

  private SharedNames() {}

  public static boolean contains(String name) {
    String bare = Ascii.toLowerCase(withoutPrefix(name));
    boolean mayBeAccount = !EntityNameNormalizer.isCanonicalIpv4(bare);
    return !bare.isEmpty()
        && (isOfEveryMachine(bare) || (mayBeAccount && AccountNames.isShared(bare)));
  }

  public static String withoutPrefix(String name) {
    for (String prefix : PREFIXES) {
      if (name.regionMatches(true, 0, prefix, 0, prefix.length())) {
        return name.substring(prefix.length());
      }
    }
    return name;
  }

  private static boolean isOfEveryMachine(String name) {
    // Nearly all names are spared the cost of parsing an address.
    boolean mayBe =
        "0:[".indexOf(name.charAt(0)) >= 0
            || name.contains("127.")
            || name.contains("localhost")
            || name.startsWith("ip6-")
            || name.contains(".ip6.arpa");
    String entity = mayBe ? EntityNameNormalizer.server(name) : null;
    return entity != null && EntityNameNormalizer.isOfEveryMachine(entity);
  }
}
