package io.ringstream.cli.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.cli.terminal.Failure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads lists of indicators: one name a line, apart from blank lines and comments. */
final class NameFiles {
  private static final Path STANDARD_INPUT = Path.of("-");
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private NameFiles() {}

  static List<String> read(Path file) throws IOException {
    if (!file.equals(STANDARD_INPUT) && !Files.isReadable(file)) {
      throw new Failure("Cannot read " + file + ": name a readable file.");
    }
    byte[] bytes =
        file.equals(STANDARD_INPUT) ? System.in.readAllBytes() : Files.readAllBytes(file);
    try {
      return parse(UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
    } catch (CharacterCodingException notUtf8) {
      throw new Failure(file + " is not in UTF-8: convert it first.");
    }
  }

  static List<String> parse(String text) {
    return text.substring(text.startsWith(BYTE_ORDER_MARK) ? 1 : 0)
        .lines()
        .map(String::strip)
        .filter(line -> !line.isEmpty() && !line.startsWith("#"))
        .toList();
  }
}
