package io.ringstream.forest.journal;

import java.nio.file.Path;

/**
 * A journal is corrupt. The stage can be recovered from another replica of the journal, or rebuilt
 * from the shards.
 */
public final class CorruptJournalException extends RuntimeException {
  private static final long serialVersionUID = 1;

  CorruptJournalException(Path file, long offset) {
    super(file + " is damaged at byte " + offset);
  }
}
