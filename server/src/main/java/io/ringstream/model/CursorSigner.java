package io.ringstream.model;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;

/**
 * Makes a cursor's contents into text that cannot be forged, nor used for another listing, since
 * they point into stages' memory.
 *
 * <pre>
 * base64url( contents | a fingerprint of them and of the listing (16) )
 * </pre>
 */
public record CursorSigner(Label key, String listing) {
  private static final int BYTES = 16;

  public String close(byte[] contents) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(sealed(contents));
  }

  public ByteBuffer open(String text) {
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException _) {
      throw foreign();
    }
    byte[] contents = Arrays.copyOf(bytes, Math.max(0, bytes.length - BYTES));
    if (!MessageDigest.isEqual(sealed(contents), bytes)) {
      throw foreign();
    }
    return ByteBuffer.wrap(contents);
  }

  /**
   * Under a key of the listing's own, so that no name can be made to have the same fingerprint as a
   * signature.
   */
  private byte[] sealed(byte[] contents) {
    Label ownKey = new NameHasher(key).of("\0cursor\0" + listing);
    Label seal = new NameHasher(ownKey).of(contents);
    return ByteBuffer.allocate(contents.length + BYTES)
        .put(contents)
        .putLong(seal.high())
        .putLong(seal.low())
        .array();
  }

  private static Refusal foreign() {
    return new Refusal(
        Code.INVALID_REQUEST, "That is not a cursor that this cluster gave for this question.");
  }
}
