package io.ringstream.cli.send;

import io.ringstream.cli.send.Rotations.Listed;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.table.Columns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code --resume-at FILE[:LINE]}: where the user says that a followed log goes on. */
record ResumePoint(Path file, OptionalLong line, @Nullable BodyFormat format, Columns columns) {
  private static final Pattern WITH_LINE = Pattern.compile("(.+):([1-9]\\d{0,17})");
  private static final int CHUNK_BYTES = 1 << 20;

  static ResumePoint parse(String text) {
    Matcher parts = WITH_LINE.matcher(text);
    return parts.matches() && Files.notExists(Path.of(text))
        ? new ResumePoint(
            Path.of(parts.group(1)),
            OptionalLong.of(Long.parseLong(parts.group(2))),
            null,
            Columns.UNSTATED)
        : new ResumePoint(Path.of(text), OptionalLong.empty(), null, Columns.UNSTATED);
  }

  /** The same point, in a log that has this format, if that is known, and these columns. */
  ResumePoint readAs(@Nullable BodyFormat known, Columns stated) {
    return new ResumePoint(file, line, known, stated);
  }

  Listed findIn(Listing listing) throws IOException {
    for (Listed listed : listing.all()) {
      if (Files.exists(file) && Files.isSameFile(listed.path(), file)) {
        return listed;
      }
    }
    throw new Failure(
        "--resume-at names %s, which is neither the log nor a known rotation. Name the rotations with --rotated."
            .formatted(file));
  }

  /** Without a line, it skips only what was sent, and only if the file begins with that. */
  void moveTo(LogFile opened, Place last) throws IOException {
    if (line.isEmpty()) {
      if (last.hasSentAny()) {
        opened.resumeAt(opened.place().movedTo(last.sent(), last.line(), last.context()));
      }
      return;
    }
    opened.verifyCompression();
    var skipped = new SkippedLines(format, columns, last.context());
    long at = 1;
    while (at < line.getAsLong()) {
      byte[] bytes = opened.peek(CHUNK_BYTES);
      if (bytes.length == 0) {
        throw new Failure(
            "%s has %d whole lines, so the line in --resume-at can be %d at most."
                .formatted(file, at - 1, at));
      }
      int end = 0;
      while (end < bytes.length && at < line.getAsLong()) {
        at += bytes[end++] == '\n' ? 1 : 0;
      }
      skipped.feed(bytes, end);
      opened.take(bytes, 0, end);
    }
    opened.markSent(opened.taken(), at, skipped.context());
  }
}
