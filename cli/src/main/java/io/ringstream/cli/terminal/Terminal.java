package io.ringstream.cli.terminal;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.ringstream.api.Json;
import io.ringstream.client.ExportFormat;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;

/** Results go to standard output, and all else to standard error. Any thread may call it. */
public final class Terminal {
  /** Java cannot tell whether standard error alone is a terminal, so the script does. */
  private static final boolean CAN_REDRAW = Boolean.getBoolean("ringstream.terminal");

  private static final int PROGRESS_COLUMNS = 79;

  private final PrintWriter out;
  private final PrintWriter err;
  private boolean progressShown;

  public Terminal(CommandLine command) {
    this.out = command.getOut();
    this.err = command.getErr();
  }

  public void print(String line) {
    printDisarmed(Formatting.disarm(line));
  }

  /** Prints a file so that it can be saved again. Only what could steer a terminal is escaped. */
  public void printFile(String text) {
    text.replace("\ufeff", "")
        .lines()
        .map(
            line ->
                Stream.of(line.split("\t", -1))
                    .map(Formatting::disarmJson)
                    .collect(Collectors.joining("\t")))
        .forEach(this::printDisarmed);
  }

  /** Prints an export's lines. Only CSV needs the spelling for people, which a node can undo. */
  public Consumer<String> linesOf(ExportFormat format) {
    return format == ExportFormat.CSV
        ? line -> printDisarmed(Formatting.disarmCsv(line))
        : line -> printDisarmed(Formatting.disarmJson(line));
  }

  private synchronized void printDisarmed(String line) {
    write(out, line);
    if (out.checkError()) {
      throw new CancellationException("Nothing reads the output any more.");
    }
  }

  public void json(Object value) {
    try {
      printDisarmed(Formatting.disarmJson(Json.MAPPER.writeValueAsString(value)));
    } catch (JsonProcessingException bug) {
      throw new IllegalArgumentException(bug);
    }
  }

  /** Lines the columns up. Every row must have as many cells as the first. */
  public void table(List<List<String>> rows) {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.max(widths[column], Formatting.disarm(row.get(column)).length());
      }
    }
    for (List<String> row : rows) {
      var line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        String cell = Formatting.disarm(row.get(column));
        line.append(cell).repeat(' ', widths[column] - cell.length() + 2);
      }
      printDisarmed(line.toString().stripTrailing());
    }
  }

  public synchronized void note(String line) {
    write(err, Formatting.disarm(line));
  }

  /** A line that the next one replaces. Logs and pipes are spared it. */
  public synchronized void progress(String line) {
    if (CAN_REDRAW) {
      String safe = Formatting.disarm(line);
      err.print("\r" + safe.substring(0, Math.min(safe.length(), PROGRESS_COLUMNS)) + "\033[K");
      err.flush();
      progressShown = true;
    }
  }

  public synchronized void endProgress() {
    if (progressShown) {
      err.print("\r\033[K");
      err.flush();
      progressShown = false;
    }
  }

  public boolean confirm(String question) throws IOException {
    err.print(Formatting.disarm(question) + " [y/N] ");
    err.flush();
    String answer =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
    if (answer == null) {
      err.println();
      throw new Failure("Nobody answered, so nothing was ordered: in a script, add --yes.");
    }
    return List.of("y", "yes").contains(answer.strip().toLowerCase(Locale.ROOT));
  }

  private void write(PrintWriter writer, String line) {
    endProgress();
    writer.println(line);
    writer.flush();
  }
}
