package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.primitives.Bytes;
import io.ringstream.cli.send.FollowState.Layout;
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

  private final LogFile file;
  private final Columns columns;
  private final boolean skipsErrors;
  private final Supplier<@Nullable BodyFormat> knownFormat;
  private final Consumer<String> onLoss;
  private final List<Excerpt> excerpts = new ArrayList<>();
  private @Nullable Splitter splitter;
  private @Nullable Layout layout;
  private boolean mayBeginMidLine;
  private boolean needsFormat;

  /** All of a file that has not shown how to read it. */
  private LogFile.@Nullable Slice undecided;

  private String reportedRest = "";
  private long openQuoteLine;

  /** Since when that quote has been open, until the user is told of it. */
  private @Nullable Long openQuoteNanos;

  /** The end of the last whole line, which may still wait in the splitter. */
  private Fingerprint whole;

  /** These three are as of the end of the last excerpt. */
  private Fingerprint sent;

  private long line = 1;
  private String header;

  /** What a file takes over from the one before it, as the writer may not know of a rotation. */
  record Inheritance(@Nullable Layout layout, String header, boolean mayBeginMidLine) {}

  FileCursor(
      LogFile file,
      Inheritance before,
      Columns columns,
      boolean skipsErrors,
      Supplier<@Nullable BodyFormat> knownFormat,
      Consumer<String> onLoss) {
    this.file = file;
    this.columns = columns;
    this.skipsErrors = skipsErrors;
    this.layout = before.layout();
    this.header = before.header();
    this.mayBeginMidLine = before.mayBeginMidLine();
    this.knownFormat = knownFormat;
    this.onLoss = onLoss;
    this.sent = file.place();
    this.whole = sent;
  }

  /** Goes on where an earlier run ended, to which the file has been moved. */
  void resume(long atLine) {
    if (layout != null && sent.offset() > 0) {
      line = atLine;
      splitter = newSplitter(layout);
      splitter.resume(sent.offset(), line, header, false);
    }
  }

  /**
   * Reads on, and returns false if there was nothing to take. While the sink has an excerpt, {@link
   * #state} is at its end.
   */
  boolean read(Consumer<Excerpt> sink) throws IOException {
    undecided = null;
    LogFile.Slice slice = file.peek(BATCH_BYTES).orElse(null);
    if (slice == null) {
      reportLongWait();
      return false;
    }
    if (splitter == null) {
      return begin(slice);
    }
    byte[] bytes = slice.bytes();
    file.take(slice, bytes.length);
    splitter.feed(bytes, bytes.length);
    splitter.requireLayout();
    splitter.flush();
    handOver(slice, sink);
    whole = splitter.endedOffset() > slice.offset() ? slice.at(splitter.endedOffset()) : whole;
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

  boolean hasBegun() {
    return splitter != null;
  }

  private void handOver(LogFile.@Nullable Slice slice, Consumer<Excerpt> sink) {
    for (Excerpt excerpt : excerpts) {
      long end = excerpt.end().offset();
      sent = slice != null && end > slice.offset() ? slice.at(end) : whole;
      line = excerpt.end().line();
      header = excerpt.header();
      mayBeginMidLine = false;
      sink.accept(excerpt);
    }
    excerpts.clear();
  }

  /** Whether all that has been seen of the file is taken, or cannot be read as it is. */
  boolean isAtEnd() {
    return !file.hasUnreadBytes() || undecided != null;
  }

  /** A later file is read from now on, though lines may still come to this one. */
  Inheritance leave() {
    if (undecided != null) {
      if (needsFormat) {
        throw new Failure(Uploader.UNRECOGNISED);
      }
      reportCut(NO_END, new String(undecided.bytes(), UTF_8));
      file.take(undecided, undecided.bytes().length);
      undecided = null;
    }
    if (splitter == null) {
      mayBeginMidLine |= file.endsMidLine();
      return new Inheritance(layout, header, mayBeginMidLine);
    }
    reportRest();
    splitter.shrink();
    return new Inheritance(layout, splitter.header(), file.endsMidLine());
  }

  void reportRest() {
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

  FollowState state() {
    var place = Place.in(file, sent);
    return new FollowState(
        FollowState.VERSION, place, layout, header, line, mayBeginMidLine, List.of(), null);
  }

  /** Whether lines are waiting only because they fit no format, or two. */
  boolean needsFormat() {
    return needsFormat && undecided != null;
  }

  /** Decides how the file is read, and from where. Returns false if that needs more of it. */
  private boolean begin(LogFile.Slice slice) {
    byte[] bytes = slice.bytes();
    int zeros = Fingerprint.leadingZeros(bytes);
    if (zeros > 0) {
      file.take(slice, zeros);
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
      undecided = slice;
      return false;
    }
    String firstLine = new String(bytes, 0, firstLineBytes, UTF_8);
    int skipped = mayBeginMidLine && !isSurelyWhole(firstLine, layout) ? firstLineBytes : 0;
    if (skipped > 0) {
      reportCut("first line may be the rest of one that a rotation cut", firstLine);
    }
    file.take(slice, skipped);
    splitter = newSplitter(layout);
    splitter.resume(slice.offset() + skipped, skipped > 0 ? 2 : 1, header, true);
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
