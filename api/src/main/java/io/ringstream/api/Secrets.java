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

  /** Every request needs one, and finding it costs more than using it. */
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(Secrets::newDigest);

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
    boolean isHex = text.length() == 2 * BYTES;
    for (int i = 0; isHex && i < text.length(); i++) {
      char c = text.charAt(i);
      isHex = (c >= '0' && c <= '9') || (c >= 'a' && c <= 'f');
    }
    return isHex;
  }

  public static String sha256(String secret) {
    return HexFormat.of().formatHex(SHA_256.get().digest(secret.getBytes(UTF_8)));
  }

  private static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException everyJavaHasIt) {
      throw new AssertionError(everyJavaHasIt);
    }
  }
}
