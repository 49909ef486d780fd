package io.ringstream.cli.send;

import io.ringstream.cli.send.FileCursor.Inheritance;
import io.ringstream.cli.send.FollowState.Layout;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.table.Columns;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a followed log into batches of whole records. It has a cursor in the current file and in
 * each rotated one, and they take turns, so that no writer's lines wait for another's to end.
 */
final class LogReader {
  private final FollowedLog log;
  private final @Nullable BodyFormat givenFormat;
  private final Columns columns;
  private final boolean skipsErrors;
  private final Consumer<String> onLoss;
  private final Queue<Batch> batches = new ArrayDeque<>();
  private final Map<LogFile, FileCursor> cursors = new HashMap<>();
  private Inheritance inheritance = new Inheritance(null, "", false);
  private @Nullable BodyFormat format;
  private int turn;

  /** It stands for the current file until one has been found. */
  private @Nullable FollowState resumed;

  /** {@code state} is what to store when the excerpt is sent. */
  record Batch(Excerpt excerpt, FollowState state) {}

  LogReader(FollowedLog log, @Nullable BodyFormat givenFormat, Consumer<String> onLoss) {
    this(log, givenFormat, Columns.UNSTATED, false, onLoss);
  }

  LogReader(
      FollowedLog log,
      @Nullable BodyFormat givenFormat,
      Columns columns,
      boolean skipsErrors,
      Consumer<String> onLoss) {
    this.skipsErrors = skipsErrors;
    this.columns = columns;
    this.log = log;
    this.givenFormat = givenFormat;
    this.format = givenFormat;
    this.onLoss = onLoss;
  }

  void resume(FollowState state) throws IOException {
    resumed = state;
    inheritance = inheritanceOf(state);
    Stream.concat(state.rotated().stream(), Stream.of(state))
        .map(it -> inheritanceOf(it).layout())
        .filter(Objects::nonNull)
        .forEach(layout -> format = layout.format());
    List<Place> places = state.rotated().stream().map(FollowState::place).toList();
    if (log.resume(state.place(), places)) {
      cursorOf(Objects.requireNonNull(log.current())).resume(state.line());
    } else if (state.place().fingerprint().offset() > 0) {
      inheritance =
          new Inheritance(
              inheritance.layout(), inheritance.header(), log.isNamedAsAt(state.place()));
    }
    var files = log.resumeRotated(places);
    for (FollowState earlier : state.rotated()) {
      LogFile file = files.get(earlier.place());
      if (file != null) {
        var cursor =
            new FileCursor(
                file, inheritanceOf(earlier), columns, skipsErrors, () -> format, onLoss);
        cursor.resume(earlier.line());
        cursors.put(file, cursor);
      }
    }
  }

  /** The next batch, if the log has whole records that have not been taken. */
  Optional<Batch> next() throws IOException {
    forgetClosedFiles();
    if (batches.isEmpty()) {
      var order = new ArrayList<>(log.rotated());
      order.removeIf(file -> !file.hasUnreadBytes());
      Optional.ofNullable(log.current()).ifPresent(order::add);
      Collections.rotate(order, -turn++);
      for (int at = 0; at < order.size() && batches.isEmpty(); at++) {
        if (order.get(at).equals(log.current())) {
          readCurrent();
        } else {
          read(cursorOf(order.get(at)));
        }
      }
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

  private void readCurrent() throws IOException {
    for (LogFile file = log.current(); file != null && batches.isEmpty(); file = log.current()) {
      FileCursor cursor = cursorOf(file);
      read(cursor);
      if (!cursor.isAtEnd() || !log.isCurrentOver()) {
        return;
      }
      inheritance = cursor.leave();
      log.advance();
    }
  }

  private void read(FileCursor cursor) throws IOException {
    boolean hasMore = true;
    while (hasMore && batches.isEmpty()) {
      hasMore = cursor.read(sinkOf(cursor));
    }
  }

  private Consumer<Excerpt> sinkOf(FileCursor cursor) {
    return excerpt -> {
      format = Objects.requireNonNull(cursor.state().layout()).format();
      batches.add(new Batch(excerpt, state()));
    };
  }

  /** Every file's place. Only one file moves in a batch, and the others' batches are all out. */
  private FollowState state() {
    LogFile file = log.current();
    FollowState current = file == null ? Objects.requireNonNull(resumed) : cursorOf(file).state();
    List<FollowState> rotated = log.rotated().stream().map(it -> cursorOf(it).state()).toList();
    return current.withPlaces(log.withHistory(current.place()), rotated).with(null);
  }

  private FileCursor cursorOf(LogFile file) {
    return cursors.computeIfAbsent(
        file, _ -> new FileCursor(file, inheritance, columns, skipsErrors, () -> format, onLoss));
  }

  private void forgetClosedFiles() {
    for (LogFile file : List.copyOf(cursors.keySet())) {
      if (!log.holds(file)) {
        cursorOf(file).reportRest();
        cursors.remove(file);
      } else if (!cursorOf(file).hasBegun()
          && !file.equals(log.current())
          && !log.rotated().contains(file)) {
        cursors.remove(file); // A file has been put before it, whose header it will inherit.
      }
    }
  }

  private Inheritance inheritanceOf(FollowState state) {
    Layout layout = state.layout();
    if (layout != null && givenFormat != null && layout.format() != givenFormat) {
      var given = new Layout(givenFormat, Splitter.isJson(givenFormat, layout.json()));
      return new Inheritance(given, "", state.mayBeginMidLine());
    }
    return new Inheritance(layout, state.header(), state.mayBeginMidLine());
  }
}
