package io.ringstream.harness.workload;

import java.util.Arrays;
import java.util.List;

/** The tags that links may carry. No sensor sends the last two: only taggings add them. */
public enum Tag {
  INCIDENT("incident-7", 1),
  VPN("vpn", 2),
  FOREIGN("требует-проверки", 4),
  SUSPECT("suspect", 8),
  LEGAL_HOLD("legal-hold", 16);

  private final String text;
  private final int bit;

  Tag(String text, int bit) {
    this.text = text;
    this.bit = bit;
  }

  public String text() {
    return text;
  }

  public int bit() {
    return bit;
  }

  public static List<String> texts(int bits) {
    return Arrays.stream(values()).filter(tag -> (bits & tag.bit()) != 0).map(Tag::text).toList();
  }
}
