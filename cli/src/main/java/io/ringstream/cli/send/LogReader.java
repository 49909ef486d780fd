package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.primitives.Bytes;
import io.ringstream.cli.send.FollowState.Layout;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.CsvLines;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a followed log into batches of whole records. The format and the header outlast a rotation,
 * as the writer may not know of it. A line that a rotation has cut in two is reported, and never
 * sent: more may have been lost between its halves.
 */
final class LogReader {
  private static final int BATCH_BYTES = 1 << 20;
  private static final int SHOWS_FORMAT_BYTES = 64 << 10;
  private static final int QUOTED_CHARS = 200;

  private final FollowedLog log;
  private final @Nullable BodyFormat givenFormat;
  private final Consumer<String> onLoss;
  private final Queue<Batch> batches = new ArrayDeque<>();
  private final List<Excerpt> excerpts = new ArrayList<>();
  private @Nullable Layout layout;
  private String header = "";
  private @Nullable Splitter splitter;

  private boolean mayBeginMidLine;
  private boolean needsFormat;

  /** {@code state} is what to store when the excerpt is sent. */
  record Batch(Excerpt excerpt, FollowState state) {}

  LogReader(FollowedLog log, @Nullable BodyFormat givenFormat, Consumer<String> onLoss) {
    this.log = log;
    this.givenFormat = givenFormat;
    this.onLoss = onLoss;
  }

  void resume(FollowState state) throws IOException {
    layout = state.layout();
    header = state.header();
    if (layout != null && givenFormat != null && layout.format() != givenFormat) {
      layout = new Layout(givenFormat, Splitter.isJson(givenFormat, layout.json()));
      header = "";
    }
    long offset = state.place().fingerprint().offset();
    if (log.resume(state.place()) && layout != null) {
      splitter = newSplitter(layout);
      splitter.resume(offset, state.line(), header, false);
    } else {
      mayBeginMidLine = offset > 0 && log.isNamedAsAt(state.place());
    }
  }

  /** The next batch, if the log has whole records that have not been taken. */
  Optional<Batch> next() throws IOException {
    for (LogFile file = log.current(); file != null && batches.isEmpty(); file = log.current()) {
      LogFile.Slice slice = file.peek(BATCH_BYTES).orElse(null);
      if (slice != null && (splitter == null ? begin(file, slice) : read(file, slice))) {
        continue;
      }
      if (!log.isCurrentOver() || (slice == null && file.hasUnreadBytes())) {
        break;
      }
      leave(file, slice);
    }
    return Optional.ofNullable(batches.poll());
  }

  /** It is known once there has been a batch. */
  BodyFormat format() {
    return Objects.requireNonNull(layout).format();
  }

  /** Whether lines are waiting only because they fit no format, or two. */
  boolean needsFormat() {
    return needsFormat;
  }

  /** Decides how a file is read, and from where. Returns false if that needs more of it. */
  private boolean begin(LogFile file, LogFile.Slice slice) {
    byte[] bytes = slice.bytes();
    int zeros = Fingerprint.leadingZeros(bytes);
    if (zeros > 0) {
      file.take(slice, zeros);
      return true;
    }
    if (Input.isCompressed(bytes)) {
      throw new Failure("a compressed file cannot be followed: send it without --follow.");
    }
    layout = layout == null ? recognise(bytes) : layout;
    int firstLineBytes = Bytes.indexOf(bytes, (byte) '\n') + 1;
    if (layout == null || (mayBeginMidLine && firstLineBytes == 0)) {
      if (bytes.length >= (layout == null ? SHOWS_FORMAT_BYTES : BATCH_BYTES)) {
        throw new Failure("its format was not recognised, so name it with --format.");
      }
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

  private boolean read(LogFile file, LogFile.Slice slice) {
    byte[] bytes = slice.bytes();
    file.take(slice, bytes.length);
    Objects.requireNonNull(splitter).feed(bytes, bytes.length);
    splitter.flush();
    for (Excerpt excerpt : excerpts) {
      var place = log.placeAt(slice.at(excerpt.end().offset()));
      long line = excerpt.end().line();
      var state = new FollowState(FollowState.VERSION, place, layout, excerpt.header(), line, null);
      batches.add(new Batch(excerpt, state));
    }
    excerpts.clear();
    return true;
  }

  /** {@code unread} is all of a file that never showed how to read it. */
  private void leave(LogFile file, LogFile.@Nullable Slice unread) throws IOException {
    if (needsFormat && unread != null) {
      throw new Failure("its format was not recognised, so name it with --format.");
    }
    String rest = unread == null ? "" : new String(unread.bytes(), UTF_8);
    if (splitter != null) {
      header = splitter.header();
      rest = splitter.unfinished();
    }
    reportCut("last line before a rotation has no end", rest);
    mayBeginMidLine = file.endsMidLine() || (mayBeginMidLine && splitter == null);
    splitter = null;
    log.advance();
  }

  private @Nullable Layout recognise(byte[] bytes) {
    String whole = Uploader.wholeLines(bytes);
    String rest = whole.substring(whole.indexOf('\n') + 1);
    boolean mayBeJson = givenFormat == null || Splitter.isJson(givenFormat, true);
    boolean beginsMidJson = mayBeJson && !Splitter.beginsAsJson(whole) && rest.startsWith("{");
    String sample = beginsMidJson ? rest : whole;
    BodyFormat format =
        givenFormat != null
            ? givenFormat
            : BodyFormat.recognise(sample.getBytes(UTF_8)).orElse(null);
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

  private static boolean isSurelyWhole(String line, Layout layout) {
    if (layout.json()) {
      return line.startsWith("{");
    }
    return layout.format() == BodyFormat.CSV
        ? new CsvLines().next(line.strip()) != CsvLines.Kind.ROW
        : line.startsWith("#");
  }

  private void reportCut(String why, String text) {
    if (!text.isBlank()) {
      onLoss.accept(
          "its %s, so it was not sent: %s"
              .formatted(why, Ascii.truncate(text.strip(), QUOTED_CHARS, "...")));
    }
  }

  private Splitter newSplitter(Layout of) {
    return new Splitter(of.format(), of.json(), 2 * BATCH_BYTES, excerpts::add);
  }
}
