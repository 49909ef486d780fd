package io.ringstream.forest.journal;

/**
 * Identifies a prefix of a journal. Checksums are chained, so the last one also identifies the
 * contents.
 */
public record JournalOffset(long bytes, int checksum) {
  public static final JournalOffset EMPTY = new JournalOffset(0, 0);
}
