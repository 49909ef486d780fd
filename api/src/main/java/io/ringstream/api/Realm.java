package io.ringstream.api;

import java.util.Map;
import java.util.regex.Pattern;

/**
 * How the log formats write one realm, such as {@code corp.example}, in the names of its accounts.
 *
 * @param name a short name such as {@code corp}, which no other realm has, or the whole realm
 */
public record Realm(String name, State state) {
  /** The most realms in the table. Every node is sent all of it with the cluster's metadata. */
  public static final int MAX_COUNT = 1024;

  /** Logons add no realm to a table of this size, so that an admin always finds room. */
  public static final int MAX_COUNT_FOR_LOGONS = 512;

  private static final int MAX_CHARS = 128;

  /** The last label begins with a letter, so that an IPv4 address is no such name. */
  private static final Pattern DNS_NAME =
      Pattern.compile("[a-z0-9][a-z0-9_-]*\\.([a-z0-9_-]+\\.)*[a-z][a-z0-9_-]*");

  public enum State {
    /** A batch with its first logon is being saved, or it is unknown whether one was. */
    RESERVED,
    /** A saved logon gave it this name. */
    CLAIMED,
    /** An admin gave it this name. */
    SET
  }

  /** The cluster's table, by whole realm. */
  public record Table(Map<String, Realm> realms) {}

  /** Whether a realm, in lower case, is a DNS name. Any other is always written whole. */
  public static boolean canHaveShortName(String realm) {
    return realm.length() <= MAX_CHARS && DNS_NAME.matcher(realm).matches();
  }

  /** The name that Windows usually gives a domain beside its DNS name. */
  public static String firstLabel(String realm) {
    int dot = realm.indexOf('.');
    return dot < 0 ? realm : realm.substring(0, dot);
  }
}
