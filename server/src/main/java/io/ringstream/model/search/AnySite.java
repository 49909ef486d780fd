package io.ringstream.model.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Lets {@code host:10.0.0.7} and {@code account:root@10.0.0.7} stand for themselves at any site.
 */
public final class AnySite {
  private static final byte[] HOST = "host:".getBytes(UTF_8);
  private static final byte[] ACCOUNT = "account:".getBytes(UTF_8);

  private AnySite() {}

  /** The name in {@code bytes[from..to)} without its site, or null if it has none. */
  public static byte @Nullable [] withoutSite(byte[] bytes, int from, int to) {
    int start = startOfAddress(bytes, from, to);
    for (int at = start; at < to; at++) {
      if (bytes[at] == '/') {
        return Bytes.concat(
            Arrays.copyOfRange(bytes, from, start), Arrays.copyOfRange(bytes, at + 1, to));
      }
    }
    return null;
  }

  /** Whether it is an address without a site, or an account at one. */
  public static boolean mayGetASite(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    int start = startOfAddress(bytes, 0, bytes.length);
    return start < bytes.length
        && SearchKeys.address(new String(bytes, start, bytes.length - start, UTF_8)) != null;
  }

  /** It is {@code to} for a name that can have no address. */
  private static int startOfAddress(byte[] bytes, int from, int to) {
    if (SearchKeys.startsWith(bytes, from, to, HOST)) {
      return from + HOST.length;
    }
    for (int at = SearchKeys.startsWith(bytes, from, to, ACCOUNT) ? from : to; at < to; at++) {
      if (bytes[at] == '@') {
        return at + 1;
      }
    }
    return to;
  }
}
