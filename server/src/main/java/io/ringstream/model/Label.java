package io.ringstream.model;

import java.util.HexFormat;
import java.util.List;

/** A 128-bit label as an object. Hot loops use two longs instead. */
public record Label(long high, long low) {
  /** Two longs a label, as the hot loops take them. */
  public static long[] flatten(List<Label> labels) {
    long[] flat = new long[2 * labels.size()];
    int at = 0;
    for (Label label : labels) {
      flat[at++] = label.high;
      flat[at++] = label.low;
    }
    return flat;
  }

  /** The order in which the smallest of a group's fingerprints is its id. */
  public static boolean isSmaller(long high, long low, long otherHigh, long otherLow) {
    return high != otherHigh ? high < otherHigh : low < otherLow;
  }

  /** Formats the label as a group's id. */
  public String text() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}
