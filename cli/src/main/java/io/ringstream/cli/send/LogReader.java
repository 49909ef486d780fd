package io.ringstream.cli.send;

import io.ringstream.cli.send.Place.Context;
import io.ringstream.cli.send.Place.Layout;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.table.Columns;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a followed log into batches of whole records. It begins a file once it has reached the end
 * of the one before. After that the two take turns, so that no writer waits for another to finish.
 */
final class LogReader {
  private final FollowedLog log;
  private final @Nullable BodyFormat givenFormat;
  private final Columns columns;
  private final boolean skipsErrors;
  private final Consumer<String> onLoss;
  private final Queue<Batch> batches = new ArrayDeque<>();
  private final Map<LogFile, FileCursor> cursors = new HashMap<>();

  /** For a file whose predecessor is gone. */
  private Context savedContext = Context.UNKNOWN;

  private @Nullable BodyFormat format;

  /** {@code places} is what to store when the excerpt is sent. */
  record Batch(Excerpt excerpt, List<Place> places) {}

  LogReader(
      FollowedLog log,
      @Nullable BodyFormat givenFormat,
      Columns columns,
      boolean skipsErrors,
      Consumer<String> onLoss) {
    this.log = log;
    this.givenFormat = givenFormat;
    this.format = givenFormat;
    this.columns = columns;
    this.skipsErrors = skipsErrors;
    this.onLoss = onLoss;
  }

  void start(@Nullable ResumePoint point) {
    log.start(point == null ? null : point.readAs(format, columns));
  }

  void resume(List<Place> places, @Nullable ResumePoint point) {
    Context last = inGivenFormat(places.getLast().context());
    savedContext = new Context(last.layout(), last.header(), false);
    format = last.layout() == null ? format : last.layout().format();
    log.resume(places, point == null ? null : point.readAs(format, columns));
  }

  /** The next batch, if the log has whole records that have not been taken. */
  Optional<Batch> next() throws IOException {
    if (batches.isEmpty()) {
      readEachFile();
    }
    if (batches.isEmpty()) {
      log.requirePlace();
    }
    return Optional.ofNullable(batches.poll());
  }

  /** It is known once there has been a batch. */
  BodyFormat format() {
    return Objects.requireNonNull(format);
  }

  /** Whether lines are waiting only because they fit no format, or two. */
  boolean needsFormat() {
    return cursors.values().stream().anyMatch(FileCursor::needsFormat);
  }

  private void readEachFile() throws IOException {
    List<LogFile> files = log.readable();
    cursors.forEach(
        (file, cursor) -> {
          if (!files.contains(file)) {
            cursor.reportLateRest();
          }
        });
    cursors.keySet().retainAll(files);
    FileCursor before = null;
    for (LogFile file : files) {
      FileCursor cursor = cursors.get(file);
      if (cursor == null) {
        Context context = savedContext;
        if (file.place().hasSentAny()) {
          context = inGivenFormat(file.place().context());
        } else if (file.isEmpty()) {
          continue;
        } else if (before != null) {
          if (!before.isFinished() || batches.size() > FollowedLog.MAX_FINISHED_FILES) {
            return;
          }
          context = before.leave();
        }
        cursor = new FileCursor(log, file, context, columns, skipsErrors, () -> format, onLoss);
        cursors.put(file, cursor);
      }
      readOnce(file, cursor);
      before = cursor;
    }
  }

  private void readOnce(LogFile file, FileCursor cursor) throws IOException {
    Consumer<Excerpt> sink =
        excerpt -> {
          format = Objects.requireNonNull(file.place().context().layout()).format();
          batches.add(new Batch(excerpt, log.places()));
        };
    int waiting = batches.size();
    boolean hasMore = true;
    while (hasMore && batches.size() == waiting) {
      hasMore = cursor.read(sink);
    }
  }

  private Context inGivenFormat(Context saved) {
    Layout layout = saved.layout();
    if (layout != null && givenFormat != null) {
      // The state has only a mapping's name, so even an equal format is replaced.
      var given = new Layout(givenFormat, Splitter.isJson(givenFormat, layout.json()));
      return new Context(
          given,
          givenFormat.equals(layout.format()) ? saved.header() : "",
          saved.mayBeginMidLine());
    }
    return saved;
  }
}
