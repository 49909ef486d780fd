package io.ringstream.forest.journal;

import java.nio.file.Path;

/** A journal's bytes are not what was written. Another copy has them, or the shards do. */
public final class CorruptJournalException extends RuntimeException {
  private static final long serialVersionUID = 1;

  CorruptJournalException(Path file, long offset) {
    super(file + " is damaged at byte " + offset);
  }
}
