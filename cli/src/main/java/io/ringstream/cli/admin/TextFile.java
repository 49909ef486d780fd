package io.ringstream.cli.admin;

import io.ringstream.cli.terminal.Failure;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a file that is to be stored in the cluster. */
final class TextFile {
  private TextFile() {}

  static String read(Path file, int maxBytes) throws IOException {
    if (!Files.isReadable(file) || Files.isDirectory(file)) {
      throw new Failure("Cannot read " + file + ": name a readable file.");
    } else if (Files.size(file) > maxBytes) {
      throw new Failure(file + " may have " + (maxBytes >> 10) + " KiB.");
    }
    try {
      return Files.readString(file);
    } catch (CharacterCodingException e) {
      throw new Failure(file + " is not valid UTF-8: save it in that encoding.");
    }
  }
}
