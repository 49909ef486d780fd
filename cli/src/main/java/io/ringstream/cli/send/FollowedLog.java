package io.ringstream.cli.send;

import io.ringstream.cli.send.LogFolder.RotatingException;
import io.ringstream.cli.send.LogFolder.Sibling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The files of a log that are still to be read, oldest first. It is polled whether or not the
 * cluster keeps up, so it holds each file open from the moment that it has the log's name. Files
 * that came and went unseen, and the copy of one that was emptied, it finds in the log's folder.
 */
final class FollowedLog implements AutoCloseable {
  private static final int MAX_OPEN_FILES = 256;
  private static final int REMEMBERED_FILES = 32;
  private static final int DISTINCTIVE_BYTES = 1024;
  private static final int MAX_TRIES = 1000;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(20);

  private final LogFolder folder;
  private final long quietNanos;
  private final Consumer<String> onLoss;
  private final Deque<LogFile> files = new ArrayDeque<>();
  private final FinishedFiles left = new FinishedFiles();
  private final List<String> finishedHeads = new ArrayList<>();
  private final Set<String> unreadable = new HashSet<>();
  private final Set<String> doubtful = new HashSet<>();

  /** The log's files that were modified after this are not among {@link #files} yet. */
  private long newestBornMillis;

  /**
   * A place in the log that can be found again after a restart.
   *
   * @param finishedHeads the hashes of the beginnings of the last few files before this one
   */
  record Place(Fingerprint fingerprint, String key, long bornMillis, List<String> finishedHeads) {}

  private interface Search<T> {
    T run() throws IOException;
  }

  /**
   * @param quiet how long a rotated file must not grow before it is left: its writer learns late
   * @param onLoss is told of lines that another program has destroyed
   */
  FollowedLog(LogFolder folder, Duration quiet, Consumer<String> onLoss) {
    this.folder = folder;
    this.quietNanos = quiet.toNanos();
    this.onLoss = onLoss;
  }

  /** Begins with the file that has the log's name now, and returns that place. */
  Place start() throws IOException {
    // What was rotated before is not sent, even if it is compressed or touched later.
    for (Sibling older : patiently(() -> folder.modifiedSince(0, 0))) {
      if (folder.isRotation(older.path())) {
        remember(Fingerprint.hash(older.head()));
      }
    }
    add(patiently(() -> folder.openNamed().orElseThrow(RotatingException::new)));
    return placeAt(files.getFirst().place());
  }

  /** Returns whether the first file is the one of that place. If not, it is a later one. */
  boolean resume(Place place) throws IOException {
    finishedHeads.addAll(place.finishedHeads());
    newestBornMillis = place.bornMillis();
    Fingerprint fingerprint = place.fingerprint();
    if (fingerprint.offset() == 0) {
      newestBornMillis--; // Nothing has been read, so that file itself is still to be found.
      return false;
    }
    LogFile found = patiently(() -> find(place)).orElse(null);
    if (found == null) {
      remember(fingerprint.headHash());
      onLoss.accept(
          "the file that was being read has been deleted or overwritten since the last run, and no copy lies beside it. Any lines after the last that was sent are lost.");
      return false;
    }
    found.skipTo(fingerprint, place.bornMillis());
    files.add(found);
    return true;
  }

  /** Notes growth, truncations and rotations. */
  void poll() throws IOException {
    try {
      for (LogFile file : files) {
        if (!file.look()) {
          rescue(file);
        }
      }
      left.reportGrowth(onLoss).forEach(this::remember);
      addLaterFiles();
    } catch (RotatingException _) {
      // The next poll looks again.
    }
  }

  private void addLaterFiles() throws IOException {
    LogFile newest = files.peekLast();
    if (files.size() >= MAX_OPEN_FILES || (newest != null && folder.isNamed(newest.key()))) {
      return;
    }
    LogFile named = folder.openNamed().orElse(null);
    boolean isKept = false;
    try {
      isKept = addUpTo(named, newest);
    } finally {
      if (named != null && !isKept) {
        named.close();
      }
    }
  }

  /** Returns whether {@code named} is read from now on. */
  private boolean addUpTo(@Nullable LogFile named, @Nullable LogFile newest) throws IOException {
    if (named != null && files.stream().anyMatch(file -> file.key().equals(named.key()))) {
      return false;
    }
    long maxZeros = newest == null ? 0 : newest.place().headOffset();
    folder.modifiedSince(newestBornMillis, 0).stream()
        .filter(it -> newest != null && it.key().equals(newest.key()))
        .forEach(it -> folder.learnRotation(it.path()));
    // Only now is it known which files are rotations, whose heads are sought past any hole.
    List<Sibling> siblings = folder.modifiedSince(newestBornMillis, maxZeros);
    if (newest != null
        && named != null
        && siblings.stream()
            .noneMatch(it -> it.head().length > 0 && newest.isSameAs(it.key(), it.head()))
        && newest.isContinuedBy(named)) {
      newest.moveTo(named); // It was replaced by a longer copy of itself.
      return true;
    }
    addUnseen(siblings, named);
    // A rotation makes the new file first, and only then tells the writer to leave the old one.
    if (named == null || !named.hasUnreadBytes() || files.size() >= MAX_OPEN_FILES) {
      return false;
    }
    add(named);
    return true;
  }

  /** The file to read now, if any. */
  @Nullable LogFile current() {
    return files.peekFirst();
  }

  /** Whether a later file has been written, and the current one no longer grows. */
  boolean isCurrentOver() {
    return files.size() > 1 && files.getFirst().isQuiet(quietNanos);
  }

  void advance() throws IOException {
    LogFile finished = files.removeFirst();
    remember(finished.headHash());
    left.keep(finished);
  }

  /** Whether the log's name still has that place's inode, as it has after a truncation. */
  boolean isNamedAsAt(Place place) throws IOException {
    return folder.isNamed(place.key());
  }

  /** A place in the current file. */
  Place placeAt(Fingerprint fingerprint) {
    LogFile file = files.getFirst();
    return new Place(fingerprint, file.key(), file.bornMillis(), List.copyOf(finishedHeads));
  }

  @Override
  public void close() throws IOException {
    left.close();
    for (LogFile file : files) {
      file.close();
    }
  }

  private void add(LogFile file) {
    if (!files.isEmpty()) {
      files.getLast().touch();
    }
    files.add(file);
    newestBornMillis = Math.max(newestBornMillis, file.bornMillis());
  }

  private void remember(String headHash) {
    finishedHeads.add(headHash);
    finishedHeads.subList(0, Math.max(0, finishedHeads.size() - REMEMBERED_FILES)).clear();
  }

  /** Prefers the same inode, and then the log's name. */
  private Optional<LogFile> find(Place place) throws IOException {
    LogFile named = folder.openNamed().orElse(null);
    LogFile found = null;
    try {
      boolean fits = named != null && named.has(place.fingerprint());
      if (named != null && fits && named.key().equals(place.key())) {
        found = named;
        return Optional.of(named);
      }
      found = findCopy(place.fingerprint(), place.key(), place.bornMillis()).orElse(null);
      if (found != null && fits && !found.key().equals(place.key())) {
        found.close();
        found = null;
      }
      found = found == null && fits ? named : found;
      return Optional.ofNullable(found);
    } finally {
      if (named != null && !named.equals(found)) {
        named.close();
      }
    }
  }

  private static <T> T patiently(Search<T> search) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        return search.run();
      } catch (RotatingException rotating) {
        if (tries == MAX_TRIES) {
          throw rotating;
        }
        LockSupport.parkNanos(RETRY_PAUSE.toNanos());
      }
    }
  }

  private void rescue(LogFile emptied) throws IOException {
    Optional<LogFile> copy = findCopy(emptied.place(), emptied.key(), emptied.bornMillis());
    if (copy.isEmpty()) {
      onLoss.accept(
          "it was emptied or overwritten, and no copy beside it has its end. %d bytes that had not been sent are lost, and so is whatever was written in the moment before."
              .formatted(emptied.unreadBytes()));
      emptied.markDestroyed();
      return;
    }
    long lacking = emptied.moveTo(copy.get());
    if (lacking > 0) {
      onLoss.accept(
          "it was emptied, and the last %d bytes are not in its copy, so they are lost."
              .formatted(lacking));
    }
  }

  /** A copy may have any name, unless the log is so short that another could begin alike. */
  private Optional<LogFile> findCopy(Fingerprint place, String key, long bornMillis)
      throws IOException {
    LogFile longest = null;
    for (Sibling sibling : folder.modifiedSince(bornMillis, place.headOffset())) {
      if (place.matchesHead(sibling.head())
          && (place.headBytes() >= DISTINCTIVE_BYTES
              || sibling.key().equals(key)
              || folder.isRotation(sibling.path()))) {
        LogFile copy = openIfReadable(sibling).orElse(null);
        boolean isBetter =
            copy != null && copy.has(place) && (longest == null || longest.isContinuedBy(copy));
        if (isBetter) {
          folder.learnRotation(sibling.path());
        }
        LogFile spare = isBetter ? longest : copy;
        longest = isBetter ? copy : longest;
        if (spare != null) {
          spare.close();
        }
      }
    }
    return Optional.ofNullable(longest);
  }

  /** Adds the files that had the log's name between the newest one here and {@code named}. */
  private void addUnseen(List<Sibling> siblings, @Nullable LogFile named) throws RotatingException {
    long afterMillis = newestBornMillis;
    for (Sibling sibling : siblings) {
      if (sibling.modifiedMillis() > afterMillis
          && folder.resemblesRotation(sibling.path())
          && !isKnown(sibling, named)
          && doubtful.add(sibling.key())) {
        onLoss.accept(
            sibling.path()
                + " is not sent, as it may be another log's. If it is a rotation of this one, send it by hand.");
      }
      if (sibling.modifiedMillis() > afterMillis
          && files.size() < MAX_OPEN_FILES
          && folder.isRotation(sibling.path())
          && !isKnown(sibling, named)) {
        // If this one must be looked for again, it may have the same time as the one before.
        newestBornMillis = sibling.modifiedMillis() - 1;
        openIfReadable(sibling).ifPresent(this::add);
      }
    }
  }

  private boolean isKnown(Sibling sibling, @Nullable LogFile named) {
    byte[] head = sibling.head();
    return head.length > 0
        ? finishedHeads.contains(Fingerprint.hash(head))
            || files.stream().anyMatch(file -> file.isSameAs(sibling.key(), head))
            || (named != null && named.isSameAs(sibling.key(), head))
        : sibling.path().toFile().length() == 0;
  }

  private Optional<LogFile> openIfReadable(Sibling sibling) throws RotatingException {
    try {
      return Optional.of(folder.open(sibling));
    } catch (RotatingException rotating) {
      throw rotating;
    } catch (IOException failure) {
      if (unreadable.add(sibling.key())) {
        onLoss.accept(sibling.path() + " may have lines of it, and cannot be read: " + failure);
      }
      return Optional.empty();
    }
  }
}
