package io.ringstream.cli.send;

import io.ringstream.cli.send.LogFolder.RotatingException;
import io.ringstream.cli.send.LogFolder.Sibling;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds a file of a followed log again, after it has been renamed, copied or compressed. */
final class FileFinder {
  private static final int DISTINCTIVE_BYTES = 1024;
  private static final int MAX_TRIES = 1000;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(20);

  private final LogFolder folder;
  private final Consumer<String> onLoss;
  private final Set<String> unreadable = new HashSet<>();

  interface Search<T> {
    T run() throws IOException;
  }

  FileFinder(LogFolder folder, Consumer<String> onLoss) {
    this.folder = folder;
    this.onLoss = onLoss;
  }

  /** Searches again for as long as files are being renamed. */
  static <T> T patiently(Search<T> search) throws IOException {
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

  /** Prefers the same inode, and then the log's name. */
  Optional<LogFile> find(Fingerprint place, String key, long bornMillis) throws IOException {
    LogFile named = folder.openNamed().orElse(null);
    LogFile found = null;
    try {
      boolean fits = named != null && named.has(place);
      if (named != null && fits && named.key().equals(key)) {
        found = named;
        return Optional.of(named);
      }
      found = findCopy(place, key, bornMillis, _ -> true).orElse(null);
      if (found != null && fits && !found.key().equals(key)) {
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

  /** Goes on in the copy of a file that was emptied, and reports what that lacks. */
  void rescue(LogFile emptied, Predicate<Sibling> isKnown) throws IOException {
    // What has been taken may be only a header, with which all of the log's files begin.
    Predicate<Sibling> mayBeIt =
        it ->
            emptied.isSameAs(it.key(), it.head())
                || (emptied.isStartOf(it.head()) && !isKnown.test(it));
    // So may its first records, and then only a later part shows which copy is its own.
    Optional<LogFile> copy =
        emptied.end().headBytes() < Fingerprint.HEAD_BYTES
            ? Optional.empty()
            : findCopy(emptied.end(), emptied.key(), emptied.bornMillis(), mayBeIt);
    if (copy.isEmpty()) {
      copy = findCopy(emptied.place(), emptied.key(), emptied.bornMillis(), mayBeIt);
    }
    if (copy.isEmpty()) {
      onLoss.accept(
          "it was emptied or overwritten, and no copy beside it has its end. %d bytes that had not been sent are lost, and so is whatever was written in the moment before."
              .formatted(emptied.unreadBytes()));
      emptied.markDestroyed();
      return;
    }
    long lacking = emptied.moveTo(copy.get());
    emptied.markCopyUnless(LogFile.NO_KEY);
    if (lacking > 0) {
      onLoss.accept(
          "it was emptied, and the last %d bytes are not in its copy, so they are lost."
              .formatted(lacking));
    }
  }

  /** Looks where rotations are known to be, and then in the folders below the log's. */
  private Optional<LogFile> findCopy(
      Fingerprint place, String key, long bornMillis, Predicate<Sibling> mayBeIt)
      throws IOException {
    List<Sibling> beside = folder.modifiedSince(bornMillis, place.headOffset());
    Optional<LogFile> found = longest(place, key, beside.stream().filter(mayBeIt).toList());
    if (found.isPresent()) {
      return found;
    }
    List<Sibling> below = folder.modifiedBelow(bornMillis, place.headOffset());
    return longest(place, key, below.stream().filter(mayBeIt).toList());
  }

  /**
   * Finds a file that had been left. A short one may begin as later files do, so one with another
   * inode must not be {@code taken}.
   */
  Optional<LogFile> findLeft(
      Fingerprint place, String key, List<Sibling> siblings, Predicate<Sibling> taken)
      throws IOException {
    // An inode is soon used again, and a header alone may be a neighbour's too.
    List<Sibling> candidates =
        siblings.stream().filter(it -> place.offset() > 0 || folder.isRotation(it.path())).toList();
    for (Sibling sibling : candidates) {
      if (sibling.key().equals(key)) {
        Optional<LogFile> same = ifSame(openIfReadable(sibling), place, key);
        if (same.isPresent()) {
          folder.learnRotation(sibling.path());
          return same;
        }
      }
    }
    // A header fits later files too. That does no harm only if they cannot grow.
    Predicate<Sibling> mayBeCopy =
        it -> place.offset() > 0 || !it.path().endsWith(RotationNames.nameOf(it.path()));
    Optional<LogFile> named = ifSame(folder.openNamed(), place, key);
    return named.isPresent() || place.headBytes() == 0
        ? named
        : longest(place, key, candidates.stream().filter(taken.negate().and(mayBeCopy)).toList());
  }

  /** Whether the log begins as that file did, with more than a header. */
  boolean isHeadOfLog(Fingerprint place) throws IOException {
    try (LogFile named = folder.openNamed().orElse(null)) {
      return named != null
          && place.headBytes() >= Fingerprint.HEAD_BYTES
          && named.headHash().equals(place.headHash());
    }
  }

  /** The files below the log's folder that are named as its rotations. */
  List<Sibling> archivedSince(long millis) throws IOException {
    return folder.modifiedBelow(millis, 0).stream()
        .filter(it -> folder.mayBeArchived(it.path()))
        .toList();
  }

  /** Learns where rotations go from a file that has lost the log's name, if it can be found. */
  boolean learnWhereItWent(LogFile file) throws IOException {
    long maxZeros = file.place().headOffset();
    Predicate<Sibling> isIt =
        it ->
            it.key().equals(file.key())
                || (it.head().length > 0
                    && file.headHash().equals(Fingerprint.hash(it.head()))
                    && (folder.isRotation(it.path()) || folder.mayBeArchived(it.path())));
    Optional<Sibling> found =
        folder.modifiedSince(file.bornMillis(), maxZeros).stream().filter(isIt).findAny();
    if (found.isEmpty()) {
      found = folder.modifiedBelow(file.bornMillis(), maxZeros).stream().filter(isIt).findAny();
    }
    found.ifPresent(it -> folder.learnRotation(it.path()));
    return found.isPresent();
  }

  /**
   * Whether the log seems to have been rotated to somewhere unknown, since it was this file. That
   * had given nothing yet, so it cannot be found by its content.
   */
  boolean isEmptyFileLost(Fingerprint place, String key, long bornMillis) throws IOException {
    // Both come before the listing, which a rotation may follow.
    boolean wasNamed = folder.isNamed(key);
    boolean wasLog;
    try (LogFile named = folder.openNamed().orElse(null)) {
      wasLog = named != null && named.has(place);
    }
    List<Sibling> beside = folder.modifiedSince(bornMillis, 0);
    if (beside.stream().anyMatch(it -> folder.isRotation(it.path()))) {
      // Those may be later ones, and the file itself may have aged out of the rotation.
      return place.headBytes() > 0
          && !wasLog
          && beside.stream().noneMatch(it -> place.matchesHead(it.head()));
    }
    List<Sibling> below = folder.modifiedBelow(bornMillis, 0);
    Optional<Sibling> same =
        Stream.concat(beside.stream(), below.stream())
            .filter(
                it ->
                    it.key().equals(key)
                        ? folder.hasLogsStem(it.path())
                        : place.headBytes() > 0
                            && place.matchesHead(it.head())
                            && folder.mayBeArchived(it.path()))
            .findAny();
    same.ifPresent(it -> folder.learnRotation(it.path()));
    if (wasNamed) {
      return below.stream()
          .filter(it -> !folder.isRotation(it.path()))
          .anyMatch(it -> it.modifiedMillis() > bornMillis && folder.mayBeArchived(it.path()));
    }
    return same.filter(it -> folder.resemblesRotation(it.path())).isEmpty()
        && Stream.concat(beside.stream(), below.stream())
            .noneMatch(it -> folder.isRotation(it.path()));
  }

  Optional<LogFile> openIfReadable(Sibling sibling) throws RotatingException {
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

  /** Nothing comes back if the file cannot be read, or is gone. */
  Optional<Fingerprint> endOf(Sibling sibling) {
    try (LogFile file = patiently(() -> openWherever(sibling)).orElse(null)) {
      return Optional.ofNullable(file).map(LogFile::end);
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** It keeps its time and its head if it has been renamed or compressed since it was listed. */
  private Optional<LogFile> openWherever(Sibling listed) throws IOException {
    try {
      return Optional.of(folder.open(listed));
    } catch (RotatingException _) {
      List<Sibling> same =
          folder.modifiedSince(listed.modifiedMillis(), 0).stream()
              .filter(it -> it.modifiedMillis() == listed.modifiedMillis())
              .filter(it -> Arrays.equals(it.head(), listed.head()))
              .toList();
      return same.size() == 1 ? Optional.of(folder.open(same.getFirst())) : Optional.empty();
    }
  }

  private static Optional<LogFile> ifSame(Optional<LogFile> file, Fingerprint place, String key)
      throws IOException {
    if (file.isPresent() && !(file.get().key().equals(key) && file.get().has(place))) {
      file.get().close();
      return Optional.empty();
    }
    return file;
  }

  /** A copy may have any name, unless the log is so short that another could begin alike. */
  private Optional<LogFile> longest(Fingerprint place, String key, List<Sibling> siblings)
      throws IOException {
    LogFile longest = null;
    for (Sibling sibling : siblings) {
      if (place.matchesHead(sibling.head())
          && (place.headBytes() >= DISTINCTIVE_BYTES
              || sibling.key().equals(key)
              || folder.isRotation(sibling.path())
              || folder.mayBeArchived(sibling.path()))) {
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
}
