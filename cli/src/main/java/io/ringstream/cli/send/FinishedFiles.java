package io.ringstream.cli.send;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Watches the rotated files that have been read, for a writer that has not reopened the log. The
 * stored place only moves forward, so such lines cannot be sent, but they are reported.
 */
final class FinishedFiles implements AutoCloseable {
  private static final int MAX_FILES = 4;

  /** An open file keeps its room on the disk after it is deleted. */
  private static final Duration WATCHED_FOR = Duration.ofHours(1);

  private final Deque<Watched> files = new ArrayDeque<>();

  private static final class Watched {
    final LogFile file;
    boolean isReported;

    Watched(LogFile file) {
      this.file = file;
    }
  }

  void keep(LogFile file) throws IOException {
    if (file.isQuiet(Long.MAX_VALUE) || file.hasUnreadBytes()) {
      file.close(); // It was destroyed, or has been reported.
      return;
    }
    files.add(new Watched(file));
    if (files.size() > MAX_FILES) {
      files.removeFirst().file.close();
    }
  }

  /** Returns the new hashes of the beginnings of short files that have grown. */
  List<String> reportGrowth(Consumer<String> onLoss) throws IOException {
    var heads = new ArrayList<String>();
    for (Watched watched : List.copyOf(files)) {
      LogFile file = watched.file;
      String head = file.headHash();
      if (!file.look() || file.isQuiet(WATCHED_FOR.toNanos())) {
        files.remove(watched);
        file.close();
        continue;
      }
      if (!file.headHash().equals(head)) {
        heads.add(file.headHash());
      }
      if (file.hasUnreadBytes() && !watched.isReported) {
        watched.isReported = true;
        onLoss.accept(
            "a program still writes to a file that has been rotated. Its lines after byte %d are not sent: send those by hand, and have the program reopen the log."
                .formatted(file.place().offset()));
      }
    }
    return heads;
  }

  @Override
  public void close() throws IOException {
    for (Watched watched : files) {
      watched.file.close();
    }
  }
}
