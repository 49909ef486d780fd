package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.primitives.Bytes;
import io.ringstream.cli.send.Place.Context;
import io.ringstream.cli.send.Place.Layout;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.table.Columns;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one file of a followed log into excerpts of whole records. A line that a rotation has cut
 * in two is reported, and never sent: more may have been lost between its halves.
 */
final class FileCursor {
  private static final int BATCH_BYTES = 1 << 20;
  private static final int SHOWS_FORMAT_BYTES = 64 << 10;
  private static final int QUOTED_CHARS = 200;
  private static final Duration LONG_WAIT = Duration.ofMinutes(1);
  private static final String NO_END = "last line before a rotation has no end";

  private final FollowedLog log;
  private final LogFile file;
  private final Columns columns;
  private final boolean skipsErrors;
  private final Supplier<@Nullable BodyFormat> knownFormat;
  private final Consumer<String> onLoss;
  private final List<Excerpt> excerpts = new ArrayList<>();
  private @Nullable Splitter splitter;
  private @Nullable Layout layout;
  private String header;
  private boolean mayBeginMidLine;
  private boolean needsFormat;

  /** All of a file that has not shown how to read it. */
  private byte @Nullable [] undecided;

  private String reportedRest = "";
  private long openQuoteLine;

  /** Since when that quote has been open, until the user is told of it. */
  private @Nullable Long openQuoteNanos;

  /** The end of the last whole line, which may still wait in the splitter. */
  private Fingerprint whole;

  private boolean isLeft;

  /** Reads from the file's place. If nothing was sent, {@code context} is the previous file's. */
  FileCursor(
      FollowedLog log,
      LogFile file,
      Context context,
      Columns columns,
      boolean skipsErrors,
      Supplier<@Nullable BodyFormat> knownFormat,
      Consumer<String> onLoss) {
    this.log = log;
    this.file = file;
    this.columns = columns;
    this.skipsErrors = skipsErrors;
    this.layout = context.layout();
    this.header = context.header();
    this.mayBeginMidLine = context.mayBeginMidLine();
    this.knownFormat = knownFormat;
    this.onLoss = onLoss;
    this.whole = file.place().sent();
    if (layout != null && file.place().hasSentAny()) {
      splitter = newSplitter(layout);
      splitter.resume(file.offset(), file.place().line(), header, false);
    }
  }

  /**
   * Reads on, and returns false if there was nothing to take. While the sink has an excerpt, the
   * file's place is at its end.
   */
  boolean read(Consumer<Excerpt> sink) throws IOException {
    undecided = null;
    byte[] bytes = log.peek(file, BATCH_BYTES);
    if (bytes.length == 0) {
      reportLongWait();
      return false;
    }
    if (splitter == null) {
      return begin(bytes);
    }
    splitter.feed(bytes, bytes.length);
    splitter.requireLayout();
    splitter.flush();
    long start = file.offset();
    for (Excerpt excerpt : excerpts) {
      takeWholeLines(bytes, start, excerpt.end().offset());
      file.markSent(whole, excerpt.end().line(), new Context(layout, excerpt.header(), false));
      sink.accept(excerpt);
    }
    excerpts.clear();
    takeWholeLines(bytes, start, splitter.endedOffset());
    file.take(bytes, (int) (file.offset() - start), bytes.length);
    if (splitter.openQuoteLine() != openQuoteLine) {
      openQuoteLine = splitter.openQuoteLine();
      openQuoteNanos = openQuoteLine == 0 ? null : System.nanoTime();
    }
    return true;
  }

  private void reportLongWait() {
    if (openQuoteNanos != null && System.nanoTime() - openQuoteNanos >= LONG_WAIT.toNanos()) {
      openQuoteNanos = null;
      onLoss.accept(
          "its line %d opens a quote, so the lines from there on are not sent until another comes."
              .formatted(openQuoteLine));
    }
  }

  /** {@code start} is the offset of those bytes in the file. */
  private void takeWholeLines(byte[] bytes, long start, long end) {
    if (end > file.offset()) {
      file.take(bytes, (int) (file.offset() - start), (int) (end - start));
    }
    if (end == file.offset()) {
      whole = file.taken();
    }
  }

  /** Whether all that can be read is taken, and the end of no line is still expected. */
  boolean isFinished() {
    return (file.unreadBytes() == 0 || undecided != null)
        && (!file.endsMidLine() || log.isQuiet(file));
  }

  /** A later file is read from now on, though lines may still come to this one. */
  Context leave() {
    isLeft = true;
    if (undecided != null) {
      if (needsFormat) {
        throw new Failure(Uploader.UNRECOGNISED);
      }
      reportCut(NO_END, new String(undecided, UTF_8));
      file.take(undecided, 0, undecided.length);
      undecided = null;
    }
    if (splitter == null) {
      mayBeginMidLine |= file.endsMidLine();
      return new Context(layout, header, mayBeginMidLine);
    }
    reportRest();
    splitter.shrink();
    return new Context(layout, splitter.header(), file.endsMidLine());
  }

  /** The file is closed. Unless a copy takes its place, a line that came late stays unfinished. */
  void reportLateRest() {
    if (isLeft) {
      reportRest();
    }
  }

  private void reportRest() {
    if (splitter != null && !splitter.unfinished().equals(reportedRest)) {
      reportedRest = splitter.unfinished();
      if (splitter.openQuoteLine() == 0) {
        reportCut(NO_END, reportedRest);
      } else {
        onLoss.accept(
            "it was rotated with the quote of line %d still open, so the lines from there on were not sent. If the quote is stray, copy them to a file with the header, remove the quote, and send that: %s"
                .formatted(splitter.openQuoteLine(), quoted(reportedRest)));
      }
    }
  }

  /** Whether lines are waiting only because they fit no format, or two. */
  boolean needsFormat() {
    return needsFormat && undecided != null;
  }

  /** Decides how the file is read, and from where. Returns false if that needs more of it. */
  private boolean begin(byte[] bytes) {
    int zeros = 0;
    while (zeros < bytes.length && bytes[zeros] == 0) {
      zeros++; // A writer that does not append leaves a hole in a file that was emptied.
    }
    if (zeros > 0) {
      file.take(bytes, 0, zeros);
      return true;
    }
    if (Input.isCompressed(bytes)) {
      throw new Failure("a compressed file cannot be followed: send it without --follow.");
    }
    Uploader.requireNoUtf16(bytes);
    layout = layout == null ? recognise(bytes) : layoutAfter(layout, bytes);
    int firstLineBytes = Bytes.indexOf(bytes, (byte) '\n') + 1;
    if (layout == null || (mayBeginMidLine && firstLineBytes == 0)) {
      if (bytes.length >= (layout == null ? SHOWS_FORMAT_BYTES : BATCH_BYTES)) {
        throw new Failure(Uploader.UNRECOGNISED);
      }
      undecided = bytes;
      return false;
    }
    String firstLine = new String(bytes, 0, firstLineBytes, UTF_8);
    int skipped = mayBeginMidLine && !isSurelyWhole(firstLine, layout) ? firstLineBytes : 0;
    if (skipped > 0) {
      reportCut("first line may be the rest of one that a rotation cut", firstLine);
    }
    file.take(bytes, 0, skipped);
    splitter = newSplitter(layout);
    splitter.resume(file.offset(), file.place().line() + (skipped > 0 ? 1 : 0), header, true);
    return true;
  }

  /** Zeek begins new files when it is started again, perhaps with JSON turned on or off. */
  private Layout layoutAfter(Layout before, byte[] bytes) {
    if (before.format() != BodyFormat.ZEEK) {
      return before;
    }
    String start = new String(bytes, UTF_8);
    String first = start.lines().skip(mayBeginMidLine ? 1 : 0).findFirst().orElse("");
    boolean isJson =
        Splitter.beginsAsJson(first)
            || (before.json() && !first.startsWith("#") && !first.contains("\t"));
    header = isJson == before.json() ? header : "";
    return new Layout(BodyFormat.ZEEK, isJson);
  }

  private @Nullable Layout recognise(byte[] bytes) {
    BodyFormat givenFormat = knownFormat.get();
    String whole = Uploader.wholeLines(bytes);
    String rest = whole.substring(whole.indexOf('\n') + 1);
    boolean mayBeJson = givenFormat == null || Splitter.isJson(givenFormat, true);
    boolean beginsMidJson = mayBeJson && !Splitter.beginsAsJson(whole) && rest.startsWith("{");
    String sample = beginsMidJson ? rest : whole;
    BodyFormat format =
        givenFormat != null
            ? givenFormat
            : BodyFormat.recognise(sample.getBytes(UTF_8), columns).orElse(null);
    boolean isJson = Splitter.beginsAsJson(sample);
    needsFormat = format == null && !sample.isBlank();
    if (format == null
        || sample.isBlank()
        || (format == BodyFormat.ZEEK
            && !isJson
            && !sample.startsWith("#")
            && !sample.contains("\t"))) {
      return null;
    }
    mayBeginMidLine |= beginsMidJson;
    return new Layout(format, Splitter.isJson(format, isJson));
  }

  private boolean isSurelyWhole(String line, Layout layout) {
    if (layout.json()) {
      return line.startsWith("{");
    }
    return Header.isHeaderLine(layout.format(), columns, line);
  }

  private void reportCut(String why, String text) {
    if (!text.isBlank()) {
      onLoss.accept("its %s, so it was not sent: %s".formatted(why, quoted(text)));
    }
  }

  private static String quoted(String text) {
    return Ascii.truncate(text.strip().lines().findFirst().orElse(""), QUOTED_CHARS, "...");
  }

  private Splitter newSplitter(Layout of) {
    var made = new Splitter(of.format(), of.json(), 2 * BATCH_BYTES, columns, excerpts::add);
    if (skipsErrors || of.format() != BodyFormat.LINKS) {
      made.skipOverlongRecords(
          at ->
              onLoss.accept("its line " + at + " has a record of over 8 MiB, which was not sent."));
    }
    return made;
  }
}
