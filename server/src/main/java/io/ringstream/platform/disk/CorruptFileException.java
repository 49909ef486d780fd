package io.ringstream.platform.disk;

import java.io.IOException;
import java.nio.file.Path;

/** A file does not hold what was written to it. */
public final class CorruptFileException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptFileException(Path file, String reason) {
    super(file + " is damaged: " + reason);
  }
}
