package io.ringstream.forest;

/** A prefix of a journal. Its last checksum covers all before it, so it also names the contents. */
public record Extent(long bytes, int checksum) {
  public static final Extent EMPTY = new Extent(0, 0);
}
