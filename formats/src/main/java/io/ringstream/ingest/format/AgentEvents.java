package io.ringstream.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.ringstream.ingest.format.mapping.RecordArrayStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the format of each event that an agent sent, and parses the events in runs of one format.
 * Each event is one line of its run, so a fault's line is the number of its event.
 */
final class AgentEvents {
  private static final int RUN_BYTES = 256 << 10;
  private static final CharMatcher WORD_ENDS = CharMatcher.anyOf("-_.:");
  private static final int MAX_NAME_CHARS = 255;

  private final Function<String, Optional<BodyFormat>> formats;
  private final RecordFaults faults;
  private final RunParser parser;
  private final ByteArrayOutputStream run = new ByteArrayOutputStream();
  private final byte[] buffer = new byte[RecordBuffer.USUAL_BYTES];
  private BodyFormat runFormat = BodyFormat.LINKS;
  private boolean isRunJson;
  private int firstOfRun;
  private @Nullable String lastName;
  private Optional<BodyFormat> lastNamed = Optional.empty();

  interface RunParser {
    void read(RecordBuffer run, BodyFormat format) throws IOException;
  }

  AgentEvents(
      Function<String, Optional<BodyFormat>> formats, RecordFaults faults, RunParser parser) {
    this.formats = formats;
    this.faults = faults;
    this.parser = parser;
  }

  /** The format that the longest beginning of a name such as {@code zeek-2026.01.01} stands for. */
  Optional<BodyFormat> named(String name) {
    if (!name.equals(lastName)) {
      lastName = name;
      String start = Ascii.truncate(name, MAX_NAME_CHARS, "");
      lastNamed = formats.apply(start);
      while (lastNamed.isEmpty() && WORD_ENDS.matchesAnyOf(start)) {
        start = start.substring(0, WORD_ENDS.lastIndexIn(start));
        lastNamed = formats.apply(start);
      }
    }
    return lastNamed;
  }

  /** Any text can pass for a table, so no event is taken for one. */
  static Optional<BodyFormat> recognise(String event) {
    return BodyFormat.recognise(event.getBytes(UTF_8))
        .filter(format -> format.isLog() || format == BodyFormat.LINKS);
  }

  void add(int number, String name, String event) throws IOException {
    BodyFormat format = named(name).or(() -> recognise(event)).orElse(null);
    if (format == null) {
      reject(number, "its format was not recognised, so name the index or source type after it");
      return;
    }
    boolean isJson = event.startsWith("{");
    if (!format.equals(runFormat) || isJson != isRunJson || run.size() >= RUN_BYTES) {
      flush();
    }
    if (run.size() == 0) {
      runFormat = format;
      isRunJson = isJson;
      firstOfRun = number;
    }
    byte[] line = event.replace('\n', ' ').getBytes(UTF_8);
    if (RecordArrayStream.begins(line, format.recordKeys())) {
      new RecordArrayStream(new ByteArrayInputStream(line), format.recordKeys()).transferTo(run);
    } else {
      run.write(line);
    }
    run.write('\n');
  }

  void reject(int number, String detail) throws IOException {
    flush();
    faults.unreadable(number, detail);
  }

  void flush() throws IOException {
    if (run.size() > 0) {
      var lines = new ByteArrayInputStream(run.toByteArray());
      run.reset();
      parser.read(new RecordBuffer(lines, buffer).startingAtLine(firstOfRun), runFormat);
    }
  }
}
