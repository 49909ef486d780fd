package io.ringstream.model;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Distinct strings, numbered from 0, as UTF-8 laid end to end. Immutable. */
public final class StringDictionary {
  private final byte[] bytes;
  private final int[] ends;

  StringDictionary(byte[] bytes, int[] ends) {
    this.bytes = bytes;
    this.ends = ends;
  }

  public int size() {
    return ends.length;
  }

  /** The array that {@link #start} and {@link #end} point into. Not to be written to. */
  public byte[] bytes() {
    return bytes;
  }

  public int start(int word) {
    return word == 0 ? 0 : ends[word - 1];
  }

  public int end(int word) {
    return ends[word];
  }

  public int length(int word) {
    return end(word) - start(word);
  }

  public String text(int word) {
    return new String(bytes, start(word), length(word), UTF_8);
  }
}
