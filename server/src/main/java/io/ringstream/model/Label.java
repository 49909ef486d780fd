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

  /** Formats the label as a group's id. */
  public String text() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}
