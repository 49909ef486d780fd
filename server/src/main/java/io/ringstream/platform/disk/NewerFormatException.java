package io.ringstream.platform.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** A file is sound, but a later release wrote it. It must be left alone, not repaired. */
public final class NewerFormatException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  public NewerFormatException(Path file, int version, int known) {
    super(
        "%s has format %d and this release reads only up to %d: run the release that wrote it."
            .formatted(file, version, known),
        new IOException("unknown format"));
  }

  public NewerFormatException(String record, String unknown, Throwable cause) {
    super(
        "A stored %s record has %s that this release does not know: run the release that wrote it."
            .formatted(record, unknown),
        new IOException(cause));
  }

  public NewerFormatException(String sentence) {
    super(sentence, new IOException("unknown format"));
  }

  /** What to tell the operator. */
  public String sentence() {
    return String.valueOf(getMessage());
  }
}
