package io.ringstream.model;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;

/** A 128-bit label as an object. Hot loops use two longs instead. */
public record Label(long high, long low) {
  /** Two longs a label, as the hot loops take them. */
  public static long[] flatten(List<Label> labels) {
    return labels.stream().flatMapToLong(label -> LongStream.of(label.high, label.low)).toArray();
  }

  /** Formats the label as a group's id. */
  public String text() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}
