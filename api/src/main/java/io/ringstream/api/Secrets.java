package io.ringstream.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;

/**
 * What a token's bearer presents: {@code rs_} and 256 random bits in hexadecimal. Nobody can guess
 * that many, so a slow, salted hash would protect nothing, and one SHA-256 a request is enough.
 */
public final class Secrets {
  private static final String PREFIX = "rs_";
  private static final int BYTES = 32;

  private Secrets() {}

  public static String generate() {
    byte[] bits = new byte[BYTES];
    new SecureRandom().nextBytes(bits);
    return PREFIX + HexFormat.of().formatHex(bits);
  }

  public static boolean isWellFormed(String secret) {
    return secret.startsWith(PREFIX) && isSha256(secret.substring(PREFIX.length()));
  }

  public static boolean isSha256(String text) {
    return text.length() == 2 * BYTES
        && text.chars().allMatch(c -> (c >= '0' && c <= '9') || (c >= 'a' && c <= 'f'));
  }

  public static String sha256(String secret) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException everyJavaHasIt) {
      throw new AssertionError(everyJavaHasIt);
    }
  }
}
