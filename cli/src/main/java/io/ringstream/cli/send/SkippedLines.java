package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.cli.send.Place.Context;
import io.ringstream.cli.send.Place.Layout;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.table.Columns;
import org.jspecify.annotations.Nullable;

/** Reads the first lines of a file, which are not to be sent, for their format and their header. */
final class SkippedLines {
  private static final int EXCERPT_BYTES = 1 << 20;

  private final @Nullable BodyFormat knownFormat;
  private final Columns columns;
  private final Context before;
  private boolean hasBegun;
  private @Nullable Layout layout;
  private @Nullable Splitter splitter;

  /** {@code before} holds for a file that has no header of its own. */
  SkippedLines(@Nullable BodyFormat knownFormat, Columns columns, Context before) {
    this.knownFormat = knownFormat;
    this.columns = columns;
    this.before = before;
  }

  void feed(byte[] bytes, int count) {
    if (!hasBegun) {
      hasBegun = true;
      begin(Uploader.wholeLines(bytes));
    }
    if (splitter != null) {
      splitter.feed(bytes, count);
    }
  }

  /** What is needed to read on after these lines. */
  Context context() {
    return splitter == null ? before : new Context(layout, splitter.header(), false);
  }

  private void begin(String head) {
    BodyFormat format =
        knownFormat != null
            ? knownFormat
            : BodyFormat.recognise(head.getBytes(UTF_8), columns).orElse(null);
    if (format != null && (format.isText() || format == BodyFormat.ZEEK)) {
      layout = new Layout(format, Splitter.isJson(format, Splitter.beginsAsJson(head)));
      splitter = new Splitter(format, layout.json(), EXCERPT_BYTES, columns, _ -> {});
      splitter.skipOverlongRecords(_ -> {});
      splitter.resume(0, 1, before.header(), true);
    }
  }
}
