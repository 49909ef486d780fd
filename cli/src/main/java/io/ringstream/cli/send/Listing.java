package io.ringstream.cli.send;

import io.ringstream.cli.send.Rotations.Listed;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A log's files at one moment. Whatever is opened or read through it counts only if it {@link
 * #isCurrent is still current} afterwards.
 */
final class Listing implements AutoCloseable {
  private final Rotations source;
  private final Optional<Listed> log;
  private final List<Listed> rotations;

  /** It is held open, so that the next rotation cannot get both its name and its inode. */
  private final @Nullable LogFile newestRotation;

  private final @Nullable LogFile openLog;
  private final long newestBytes;
  private final boolean endsWithCopyOfLog;
  private long comparedLogBytes = -1;

  Listing(Rotations source) throws IOException {
    this.source = source;
    this.log = source.log();
    this.rotations = source.list();
    this.openLog = log.isEmpty() ? null : openIfReadable(source, log.get());
    this.newestRotation = rotations.isEmpty() ? null : openIfReadable(source, rotations.getLast());
    this.newestBytes = newestRotation == null ? 0 : newestRotation.bytesOnDisk();
    this.endsWithCopyOfLog = logBeginsWithNewest();
  }

  /** Oldest first. */
  List<Listed> rotations() {
    return rotations;
  }

  Optional<Listed> log() {
    return log;
  }

  boolean isLog(Listed file) {
    return log.filter(file::equals).isPresent();
  }

  /** The rotations, and then the log. */
  List<Listed> all() {
    return join(rotations, log);
  }

  /** Whether the log begins with all of the newest rotation, as it does during copytruncate. */
  boolean endsWithCopyOfLog() {
    return endsWithCopyOfLog;
  }

  /** Makes the next check compare the log with its copy, even if the log's size is the same. */
  void forgetComparison() {
    comparedLogBytes = -1;
  }

  boolean isCurrent() throws IOException {
    Optional<Listed> logNow = source.log();
    List<Listed> now = join(source.listNames(), logNow);
    List<Listed> then = all();
    return now.size() == then.size()
        && IntStream.range(0, now.size()).allMatch(at -> now.get(at).isSameFile(then.get(at)))
        && (openLog == null || openLog.isIntact())
        && (newestRotation == null || isUnchanged(newestRotation))
        && (!endsWithCopyOfLog || logBeginsWithNewest());
  }

  @Override
  public void close() throws IOException {
    if (newestRotation != null) {
      newestRotation.close();
    }
    if (openLog != null) {
      openLog.close();
    }
  }

  /** Late lines are no change, but the growth of a copy is. */
  private boolean isUnchanged(LogFile newest) throws IOException {
    boolean isCopy = endsWithCopyOfLog || rotations.getLast().isCompressed();
    return newest.isIntact() && !(isCopy && newest.bytesOnDisk() != newestBytes);
  }

  /** Compares again as the log grows: it may have been refilled with the same last bytes. */
  private boolean logBeginsWithNewest() throws IOException {
    if (openLog == null || newestRotation == null) {
      return false;
    }
    long logBytes = openLog.bytesOnDisk();
    if (logBytes != comparedLogBytes && !newestRotation.isPrefixOf(openLog)) {
      return false;
    }
    comparedLogBytes = logBytes;
    return true;
  }

  private static @Nullable LogFile openIfReadable(Rotations source, Listed file) {
    try {
      return source.open(file);
    } catch (IOException unreadable) {
      return null;
    }
  }

  private static List<Listed> join(List<Listed> rotations, Optional<Listed> log) {
    var all = new ArrayList<>(rotations);
    log.ifPresent(all::add);
    return all;
  }
}
