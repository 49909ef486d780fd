package io.ringstream.cli.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.ringstream.cli.terminal.Failure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Reads lists of indicators: one name a line, apart from blank lines and comments. */
final class NameFiles {
  private static final Path STANDARD_INPUT = Path.of("-");
  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final CharMatcher CELL_SEPARATORS = CharMatcher.anyOf(",;|\t");
  private static final int SHOWN_CHARACTERS = 60;

  private NameFiles() {}

  /**
   * Any text is a valid name, so the lines of another kind of file would make a watch that never
   * alerts.
   *
   * @param verbatim whether the user has said that each line is a name, whatever it looks like
   */
  static List<String> read(Path file, boolean verbatim) throws IOException {
    List<String> lines = parse(textOf(file));
    if (!verbatim) {
      requirePlainList(file, lines);
    }
    return lines;
  }

  private static void requirePlainList(Path file, List<String> lines) {
    boolean allHaveCells = lines.stream().allMatch(CELL_SEPARATORS::matchesAnyOf);
    for (String line : lines) {
      Optional<String> format = otherFormat(line, allHaveCells);
      if (format.isPresent()) {
        throw new Failure(
            ("%s looks like %s, and not like a list of names: it has the line \"%s\". For a feed, add --format stix, misp or plain."
                    + " Otherwise make a file with one name a line, such as domain:bad.example. If each line really is a name, add --verbatim.")
                .formatted(
                    file.equals(STANDARD_INPUT) ? "Standard input" : file,
                    format.get(),
                    Ascii.truncate(line, SHOWN_CHARACTERS, "...")));
      }
    }
  }

  private static Optional<String> otherFormat(String line, boolean allHaveCells) {
    boolean hasPrefix = WatchOptions.hasKind(line) && !line.matches("[a-z]+:(\\s.*)?");
    // An account or a URL may have a comma of its own, but a host or a domain never does.
    boolean mayHaveSeparators = hasPrefix && !allHaveCells && !line.matches("(host|domain):.*");
    if (line.startsWith("{") || line.startsWith("[")) {
      return Optional.of("JSON, such as STIX or a MISP event");
    } else if (line.startsWith("<")) {
      return Optional.of("XML or HTML");
    } else if (line.startsWith("\"")
        || (CELL_SEPARATORS.matchesAnyOf(line) && !mayHaveSeparators)) {
      return Optional.of("CSV or another table");
    } else if (!hasPrefix && line.contains(" ")) {
      return Optional.of("rules, YAML or other text");
    }
    return Optional.empty();
  }

  static String textOf(Path file) throws IOException {
    if (!file.equals(STANDARD_INPUT) && !Files.isReadable(file)) {
      throw new Failure("Cannot read " + file + ": name a readable file.");
    }
    byte[] bytes =
        file.equals(STANDARD_INPUT) ? System.in.readAllBytes() : Files.readAllBytes(file);
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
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
