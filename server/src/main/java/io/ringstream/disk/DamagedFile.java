package io.ringstream.disk;

import java.io.IOException;
import java.nio.file.Path;

/** A file does not hold what was written to it. */
public final class DamagedFile extends IOException {
  private static final long serialVersionUID = 1;

  public DamagedFile(Path file, String reason) {
    super(file + " is damaged: " + reason);
  }
}
