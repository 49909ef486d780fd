package io.ringstream.forest.journal;

/** A prefix of a journal. Its last checksum covers all before it, so it also names the contents. */
public record JournalOffset(long bytes, int checksum) {
  public static final JournalOffset EMPTY = new JournalOffset(0, 0);
}
