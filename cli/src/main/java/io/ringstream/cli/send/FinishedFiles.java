package io.ringstream.cli.send;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** The rotated files that were read to their end. They stay open, as a writer may reopen late. */
final class FinishedFiles implements AutoCloseable {
  static final int MAX_FILES = 32;

  /** An open file keeps its room on the disk after it is deleted. */
  private static final int MAX_DELETED_FILES = 4;

  private static final Duration DELETED_KEPT_FOR = Duration.ofHours(1);
  private static final Duration REVIEW_EVERY = Duration.ofMinutes(1);

  private final LogFolder folder;
  private final long quietNanos;
  private final PassedFiles passed;
  private final List<LogFile> files = new ArrayList<>();
  private long nextReviewNanos = System.nanoTime();

  /** No file is closed before it has been quiet for {@code quietNanos}. */
  FinishedFiles(LogFolder folder, long quietNanos, PassedFiles passed) {
    this.folder = folder;
    this.quietNanos = quietNanos;
    this.passed = passed;
  }

  void keep(LogFile file) throws IOException {
    files.add(file);
    if (file.isExhausted()) {
      close(file);
    }
    nextReviewNanos = System.nanoTime();
  }

  List<LogFile> all() {
    return List.copyOf(files);
  }

  /** Hands back the file of that inode, which has become the log again. */
  Optional<LogFile> remove(String key) {
    Optional<LogFile> same = files.stream().filter(it -> it.key().equals(key)).findAny();
    same.ifPresent(files::remove);
    return same;
  }

  /** Notes growth, and closes the files that can have no more. */
  void poll(Consumer<String> onLoss) throws IOException {
    for (LogFile file : all()) {
      if (!file.look()) {
        if (file.hasUnreadBytes()) {
          onLoss.accept(
              "a rotated file was overwritten, so %d bytes that came late to it are lost."
                  .formatted(file.unreadBytes()));
        }
        close(file);
      } else if (file.isExhausted()) {
        close(file);
      }
    }
    if (System.nanoTime() - nextReviewNanos >= 0) {
      closeSurplus();
    }
  }

  @Override
  public void close() throws IOException {
    for (LogFile file : files) {
      file.close();
    }
  }

  private void closeSurplus() throws IOException {
    Set<String> listed = files.isEmpty() ? Set.of() : folder.keys();
    nextReviewNanos = System.nanoTime() + REVIEW_EVERY.toNanos();
    long nowNanos = System.nanoTime();
    int kept = 0;
    int deleted = 0;
    for (LogFile file :
        files.stream().sorted(Comparator.comparingLong(it -> it.quietNanos(nowNanos))).toList()) {
      boolean isSurplus =
          kept >= MAX_FILES
              || (!listed.contains(file.key())
                  && (++deleted > MAX_DELETED_FILES || file.isQuiet(DELETED_KEPT_FOR.toNanos())));
      if (isSurplus && file.isQuiet(quietNanos) && !file.hasUnreadBytes()) {
        passed.rememberEnd(file);
        close(file);
      } else {
        kept++;
      }
    }
    if (!files.isEmpty()) {
      passed.forgetEndsExcept(listed);
    }
  }

  private void close(LogFile file) throws IOException {
    files.remove(file);
    passed.remember(file.headHash());
    passed.add(PassedFiles.End.of(file));
    file.close();
  }
}
