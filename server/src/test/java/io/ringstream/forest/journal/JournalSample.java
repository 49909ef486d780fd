package io.ringstream.forest.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A small, sound journal, for tests outside this package. */
public final class JournalSample {
  private JournalSample() {}

  /** Replaces the file, and returns its bytes. */
  public static byte[] write(Path file) throws IOException {
    try (var journal = new StageJournal(file)) {
      journal.keep(JournalOffset.EMPTY);
      for (int length : List.of(0, 9, 40)) {
        journal.append(ByteBuffer.allocate(length));
      }
      journal.flush();
    }
    return Files.readAllBytes(file);
  }
}
