package io.ringstream.cli.send;

import io.ringstream.cli.send.LogFolder.Sibling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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

  private final LogFolder folder;
  private final long quietNanos;
  private final Consumer<String> onLoss;
  private final Deque<LogFile> files = new ArrayDeque<>();
  private final List<String> finishedHeads = new ArrayList<>();
  private final Set<String> unreadable = new HashSet<>();

  /** The log's files that were modified after this are not among {@link #files} yet. */
  private long newestBornMillis;

  /**
   * A place in the log that can be found again after a restart.
   *
   * @param finishedHeads the hashes of the beginnings of the last few files before this one
   */
  record Place(Fingerprint fingerprint, String key, long bornMillis, List<String> finishedHeads) {}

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
    add(folder.openNamed().orElseThrow(() -> new IOException("it is being rotated")));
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
    LogFile named = folder.openNamed().orElse(null);
    LogFile found = named != null && named.has(fingerprint) ? named : null;
    if (found == null || !found.key().equals(place.key())) {
      LogFile copy = findCopy(fingerprint, place.key(), place.bornMillis()).orElse(null);
      if (found == null || (copy != null && copy.key().equals(place.key()))) {
        found = copy;
      } else if (copy != null) {
        copy.close();
      }
    }
    if (named != null && !named.equals(found)) {
      named.close();
    }
    if (found == null) {
      finishedHeads.add(fingerprint.headHash());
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
    for (LogFile file : files) {
      if (!file.look()) {
        rescue(file);
      }
    }
    LogFile newest = files.peekLast();
    if (files.size() >= MAX_OPEN_FILES || (newest != null && folder.isNamed(newest.key()))) {
      return;
    }
    LogFile named = folder.openNamed().orElse(null);
    if (named != null && files.stream().anyMatch(file -> file.key().equals(named.key()))) {
      named.close();
      return;
    }
    List<Sibling> siblings = folder.modifiedSince(newestBornMillis);
    if (newest != null
        && named != null
        && siblings.stream()
            .noneMatch(it -> newest.isSameAs(it.key(), it.head()) && it.head().length > 0)
        && newest.isContinuedBy(named)) {
      newest.moveTo(named); // It was replaced by a longer copy of itself.
      return;
    }
    addUnseen(siblings, named);
    // A rotation makes the new file first, and only then tells the writer to leave the old one.
    if (named != null && named.hasUnreadBytes() && files.size() < MAX_OPEN_FILES) {
      add(named);
    } else if (named != null) {
      named.close();
    }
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
    try (LogFile finished = files.removeFirst()) {
      finishedHeads.add(finished.headHash());
      finishedHeads.subList(0, Math.max(0, finishedHeads.size() - REMEMBERED_FILES)).clear();
    }
  }

  /** A place in the current file. */
  Place placeAt(Fingerprint fingerprint) {
    LogFile file = files.getFirst();
    return new Place(fingerprint, file.key(), file.bornMillis(), List.copyOf(finishedHeads));
  }

  @Override
  public void close() throws IOException {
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
    for (Sibling sibling : folder.modifiedSince(bornMillis)) {
      if (place.matchesHead(sibling.head())
          && (place.headBytes() >= DISTINCTIVE_BYTES
              || sibling.key().equals(key)
              || folder.isRotation(sibling))) {
        LogFile copy = openIfReadable(sibling).orElse(null);
        boolean isBetter =
            copy != null && copy.has(place) && (longest == null || longest.isContinuedBy(copy));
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
  private void addUnseen(List<Sibling> siblings, @Nullable LogFile named) {
    long afterMillis = newestBornMillis;
    for (Sibling sibling : siblings) {
      if (sibling.modifiedMillis() > afterMillis
          && files.size() < MAX_OPEN_FILES
          && folder.isRotation(sibling)
          && !isKnown(sibling, named)) {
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
        : Files.isReadable(sibling.path());
  }

  private Optional<LogFile> openIfReadable(Sibling sibling) {
    try {
      return folder.open(sibling);
    } catch (NoSuchFileException amidRotation) {
      return Optional.empty();
    } catch (IOException failure) {
      if (unreadable.add(sibling.key())) {
        onLoss.accept(sibling.path() + " may have lines of it, and cannot be read: " + failure);
      }
      return Optional.empty();
    }
  }
}
