package io.ringstream.forest;

import java.nio.file.Path;

/** A journal's bytes are not what was written. Another copy has them, or the shards do. */
public final class DamagedJournal extends RuntimeException {
  private static final long serialVersionUID = 1;

  DamagedJournal(Path file, long offset) {
    super(file + " is damaged at byte " + offset);
  }
}
