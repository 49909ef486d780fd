package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ringstream.api.Refusal;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.BodyOptions;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.EdgeListTitle;
import io.ringstream.ingest.format.Utf16Check;
import io.ringstream.ingest.format.mapping.RecordArrayStream;
import io.ringstream.ingest.format.table.Columns;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes inputs, one after another, to a sink, until all are sent or something goes wrong. */
final class Uploader implements AutoCloseable {
  static final String UNRECOGNISED =
      "its format was not recognised, so name it with --format. An edge list needs that if its first line could be a title; put # before any line that is one.";

  /** Read as text, an archive would lose the first line of each of its files. */
  private static final String TAR_ADVICE = "it is a tar archive, so unpack it and send its files.";

  private static final String TAR_MAGIC = "\0ustar";
  private static final int TAR_MAGIC_OFFSET = 256;
  private static final int EXCERPT_BYTES = 512 << 10;
  private static final int READ_BYTES = 64 << 10;
  private static final Duration SIGNAL_DELAY = Duration.ofSeconds(1);
  private static final Duration SHORT_QUIET = Duration.ofSeconds(2);
  private static final Duration LONG_QUIET = Duration.ofSeconds(30);
  private static final long TICK_MILLIS = 200;
  private static final Set<BodyFormat> PLAIN_TEXT = Set.of(BodyFormat.CSV, BodyFormat.EDGES);

  private final BatchSink sink;
  private final SendTotals totals;
  private final Terminal terminal;
  private final @Nullable BodyFormat givenFormat;
  private final Columns columns;
  private final Function<BodyFormat, BodyOptions> options;

  /** One thread for the progress line, as the other may be held up by backpressure. */
  private final ScheduledExecutorService ticker = Executors.newScheduledThreadPool(2);

  Uploader(
      BatchSink sink,
      SendTotals totals,
      Terminal terminal,
      @Nullable BodyFormat givenFormat,
      Columns columns,
      Function<BodyFormat, BodyOptions> options) {
    this.sink = sink;
    this.totals = totals;
    this.terminal = terminal;
    this.givenFormat = givenFormat;
    this.columns = columns;
    this.options = options;
    everyTick(() -> terminal.progress(totals.progress()));
  }

  void send(Input input) {
    if (input.isLinkInFolder()) {
      totals.leftOut(input, "it is a symbolic link, so name it to send it.");
      return;
    }
    try (InputStream in = input.open()) {
      byte[] head = readHead(in);
      Optional<BodyFormat> format = formatOf(input, head);
      if (format.isPresent()) {
        totals.recognised(input, format.get());
        split(input, in, head, format.get());
      }
    } catch (IOException | Failure broken) {
      totals.fail(input.name() + ": " + broken.getMessage(), Exit.INVALID);
    }
  }

  /** Half a line can look like another format than its own, so only whole ones are judged. */
  static String wholeLines(byte[] head) {
    String text = new String(head, UTF_8);
    return text.endsWith("}") ? text : text.substring(0, text.lastIndexOf('\n') + 1);
  }

  static void requireNoUtf16(byte[] head) {
    if (Utf16Check.hasByteOrderMark(head)) {
      throw new Failure(Utf16Check.ADVICE + ".");
    }
  }

  boolean isOver() {
    return totals.hasFailed();
  }

  /** Waits for every reply. */
  @Override
  public void close() {
    sink.flush();
    ticker.close();
    terminal.endProgress();
  }

  private void split(Input input, InputStream rest, byte[] head, BodyFormat format)
      throws IOException {
    InputStream in =
        RecordArrayStream.of(
            new SequenceInputStream(new ByteArrayInputStream(head), rest), format.recordKeys());
    BodyOptions reading = options.apply(format).withDefaultSensor(input.sensor());
    boolean isJson = Splitter.isJson(format, Splitter.beginsAsJson(new String(head, UTF_8)));
    var splitter =
        new Splitter(
            format, isJson, EXCERPT_BYTES, columns, excerpt -> post(input, excerpt, reading));
    var trickle = everyTick(splitter::flush);
    try {
      byte[] bytes = new byte[READ_BYTES];
      long modifiedMillis = 0;
      for (int count = in.read(bytes); count >= 0 && !isOver(); count = in.read(bytes)) {
        splitter.feed(bytes, count);
        modifiedMillis = input.path().toFile().lastModified();
      }
      if (!isJson && !splitter.unfinished().isBlank()) {
        doubtEnd(input, modifiedMillis);
      }
      if (!isOver()) {
        splitter.finish();
      }
    } finally {
      trickle.cancel(false);
      splitter.flush();
    }
  }

  /**
   * Half a line can pass for a whole one. Ctrl-C ends a pipe's writer at once, and this command
   * hears of it a moment later.
   */
  private void doubtEnd(Input input, long modifiedMillis) throws IOException {
    if (Files.isRegularFile(input.path())) {
      if (!isOver()
          && (OpenFiles.hasWriter(input.path()) || changesSoon(input.path(), modifiedMillis))) {
        throw new Failure(
            "a program is still writing it, and its last line has no end, so that line was not sent. Use --follow for a log that is in use. If the line is whole, end it.");
      }
      return;
    }
    totals.awaitFailure(SIGNAL_DELAY);
    if (!isOver()) {
      totals.warn(
          input.name()
              + " ended amid a line or a quote, and was read as if it were whole. If its writer was stopped, its last link may be wrong.");
    }
  }

  /** A writer that cannot be seen shows only by writing, so a new file is watched for a while. */
  private boolean changesSoon(Path file, long modifiedMillis) {
    long quietMillis = (OpenFiles.showsWritersOf(file) ? SHORT_QUIET : LONG_QUIET).toMillis();
    long leftMillis =
        Math.min(quietMillis, modifiedMillis + quietMillis - System.currentTimeMillis());
    for (;
        leftMillis > 0 && !isOver() && file.toFile().lastModified() <= modifiedMillis;
        leftMillis -= TICK_MILLIS) {
      totals.awaitFailure(Duration.ofMillis(TICK_MILLIS));
    }
    return file.toFile().lastModified() > modifiedMillis;
  }

  private void post(Input input, Excerpt excerpt, BodyOptions reading) {
    if (!totals.mayLeave(input, excerpt)) {
      return;
    }
    boolean skips = reading.skipErrors() || !reading.format().equals("links");
    sink.send(excerpt.body(), reading)
        .whenComplete(
            (receipt, failure) -> {
              switch (failure) {
                case null -> totals.saved(input, excerpt, receipt);
                case Refusal refusal when skips && SendTotals.isAllUnreadable(refusal) ->
                    totals.unreadable(input, excerpt, refusal);
                case Refusal refusal -> totals.refused(input, excerpt, refusal);
                default -> totals.fail(failure.toString(), Exit.BUG);
              }
            });
  }

  /** Reads no more than it must, as the rest may be a long time coming. */
  private byte[] readHead(InputStream in) throws IOException {
    var head = new ByteArrayOutputStream();
    byte[] bytes = new byte[READ_BYTES];
    for (int count = in.read(bytes); count >= 0; count = in.read(bytes)) {
      head.write(bytes, 0, count);
      if (head.size() >= READ_BYTES || showsEnough(head.toByteArray())) {
        break;
      }
    }
    return head.toByteArray();
  }

  private boolean showsEnough(byte[] head) {
    String whole = wholeLines(head);
    return !whole.isBlank()
        && (givenFormat != null
            || BodyFormat.recognise(whole.getBytes(UTF_8), columns).isPresent());
  }

  private Optional<BodyFormat> formatOf(Input input, byte[] head) {
    Optional<BodyFormat> format =
        Optional.ofNullable(givenFormat).or(() -> BodyFormat.recognise(head, columns));
    if (isBlank(head) && head.length < READ_BYTES) {
      return Optional.empty();
    }
    if (new String(head, ISO_8859_1).startsWith(TAR_MAGIC, TAR_MAGIC_OFFSET)) {
      if (input.named()) {
        throw new Failure(TAR_ADVICE);
      }
      totals.leftOut(input, TAR_ADVICE);
      return Optional.empty();
    }
    // Prose can pass for these two, and a README must not end up in the graph.
    boolean isGuess = givenFormat == null && format.filter(PLAIN_TEXT::contains).isPresent();
    if (!input.named() && (format.isEmpty() || isGuess)) {
      totals.leftOut(input, "to send it, name it or its --format.");
      return Optional.empty();
    }
    requireNoUtf16(head);
    if (format.isEmpty()) {
      throw new Failure(UNRECOGNISED);
    }
    // A node cannot refuse this, since it does not know which batch begins a file.
    if (format.get() == BodyFormat.EDGES
        && columns.listed().isEmpty()
        && EdgeListTitle.mayBegin(wholeLines(head))) {
      throw new Failure(
          "its first line has two plain words above other kinds of name, so it may be a title. If it is, put # before it. If it is a link, add --columns src,dst.");
    }
    return format;
  }

  private static boolean isBlank(byte[] head) {
    return new String(head, UTF_8).isBlank();
  }

  private Future<?> everyTick(Runnable task) {
    return ticker.scheduleWithFixedDelay(task, TICK_MILLIS, TICK_MILLIS, MILLISECONDS);
  }
}
