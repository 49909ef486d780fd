package io.ringstream.model;

import io.ringstream.api.Link;

/** Estimates of the heap that names and links take as objects. */
public final class HeapSize {
  private static final int OVERHEAD_BYTES = 96;

  private HeapSize() {}

  public static int of(String name) {
    return OVERHEAD_BYTES + ofText(name);
  }

  public static int of(Link link) {
    return of(link.src())
        + of(link.dst())
        + ofText(link.sensor())
        + ofText(link.kind())
        + ofText(link.sender())
        + link.tags().stream().mapToInt(HeapSize::of).sum();
  }

  /** Java keeps two bytes for each character, unless all are in Latin-1. */
  public static int ofText(String text) {
    for (int at = 0; at < text.length(); at++) {
      if (text.charAt(at) > 0xff) {
        return 2 * text.length();
      }
    }
    return text.length();
  }
}
