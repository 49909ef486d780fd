package io.ringstream.forest;

import java.util.HexFormat;

/** A label outside the hot loops. */
public record Label(long high, long low) {
  /** As a group's id. */
  public String text() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}
